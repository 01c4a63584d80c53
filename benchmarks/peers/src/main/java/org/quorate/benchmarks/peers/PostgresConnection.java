package org.quorate.benchmarks.peers;

import java.net.InetAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** A TLS connection in autocommit mode. Commits with {@code commit_rows} of schema.sql. */
final class PostgresConnection implements StoreConnection {
  private static final int STANDBY_COUNT = 6;

  private final Connection connection;
  private final PreparedStatement readStatement;
  private final PreparedStatement commitStatement;

  PostgresConnection(InetAddress clientHost, InetAddress memberHost) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", "bench");
    properties.setProperty("sslmode", "require");
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("localSocketAddress", clientHost.getHostAddress());
    properties.setProperty("prepareThreshold", "1");
    properties.setProperty(
        "sslResponseTimeout", Integer.toString(PeerDriver.TIMEOUT_SECONDS * 1000));
    properties.setProperty("connectTimeout", Integer.toString(PeerDriver.TIMEOUT_SECONDS));
    properties.setProperty("socketTimeout", Integer.toString(PeerDriver.TIMEOUT_SECONDS));
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%d/postgres"
                .formatted(memberHost.getHostAddress(), PeerDriver.CLIENT_PORT),
            properties);
    readStatement =
        connection.prepareStatement("SELECT * FROM records WHERE id = ANY (?) ORDER BY id");
    commitStatement = connection.prepareStatement("SELECT * FROM commit_rows(?, ?, ?)");
  }

  @Override
  public void createRows(List<Row> rows) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("INSERT INTO records SELECT * FROM unnest(?, ?, ?)")) {
      bindRows(statement, rows);
      statement.executeUpdate();
    }
  }

  @Override
  public List<Row> readRows(List<Integer> indexes) throws SQLException {
    readStatement.setObject(1, indexes.stream().mapToInt(Integer::intValue).toArray());
    return queryRows(readStatement);
  }

  @Override
  public CommitResult commitRows(List<Row> rows) throws SQLException {
    bindRows(commitStatement, rows);
    List<Row> currentRows = queryRows(commitStatement);
    return new CommitResult(currentRows.isEmpty(), currentRows);
  }

  /** Also requires that commits are synced and that every standby is a quorum candidate. */
  @Override
  public boolean checkLeader() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
                    + " AND current_setting('fsync') = 'on'"
                    + " AND current_setting('synchronous_commit') = 'on'")) {
      return result.next() && result.getInt(1) == STANDBY_COUNT;
    }
  }

  private static void bindRows(PreparedStatement statement, List<Row> rows) throws SQLException {
    statement.setObject(1, rows.stream().mapToInt(Row::index).toArray());
    statement.setObject(2, rows.stream().mapToLong(Row::version).toArray());
    statement.setObject(3, rows.stream().map(Row::value).toArray(byte[][]::new));
  }

  private static List<Row> queryRows(PreparedStatement statement) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (ResultSet result = statement.executeQuery()) {
      while (result.next()) {
        rows.add(new Row(result.getInt(1), result.getLong(2), result.getBytes(3)));
      }
    }
    return rows;
  }
}
