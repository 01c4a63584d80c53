"""The HTTP file server through which the machines of a benchmark exchange invites and outputs."""

import http.client
import re
import threading
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

POLL_SECONDS = 2
SOCKET_TIMEOUT_SECONDS = 60
UPLOAD_TIMEOUT_SECONDS = 600
CHUNK_BYTES = 1 << 20
UPLOAD_PATH = re.compile(r"/\w[\w.-]*/\w[\w.-]*")


class UploadHandler(SimpleHTTPRequestHandler):
    """Serves a directory, and stores each PUT of /RUN/FILE in it once the body is complete."""

    timeout = SOCKET_TIMEOUT_SECONDS

    def do_PUT(self) -> None:
        target = Path(self.directory + self.path)
        length = self.headers.get("Content-Length", "")
        if not (UPLOAD_PATH.fullmatch(self.path) and length.isdigit() and target.parent.is_dir()):
            self.send_error(400, "expected the path /RUN/FILE of a known run, and a Content-Length")
            return
        partial_file = target.with_name(f".{target.name}.{threading.get_ident()}")
        remaining_bytes = int(length)
        with partial_file.open("wb") as output:
            while chunk := self.rfile.read(min(remaining_bytes, CHUNK_BYTES)):
                remaining_bytes -= output.write(chunk)
        if remaining_bytes > 0:
            partial_file.unlink()
            return
        partial_file.rename(target)
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *arguments: object) -> None:
        """Logs nothing, because every machine polls."""


class UploadServer(ThreadingHTTPServer):
    request_queue_size = 1024


def start_server(address: str, port: int, directory: Path) -> None:
    """Serves `directory` until this process exits."""
    server = UploadServer((address, port), partial(UploadHandler, directory=str(directory)))
    threading.Thread(target=server.serve_forever, daemon=True).start()


class CollectorClient:
    """Reads and writes the files of one run on the collector."""

    def __init__(self, address: str, port: int, run_name: str) -> None:
        self.address = address
        self.port = port
        self.run_name = run_name

    def read_file(self, name: str) -> bytes | None:
        """Returns the content, or None if the file is absent or the collector does not answer."""
        connection = self.open_connection()
        try:
            connection.request("GET", f"/{self.run_name}/{name}")
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def wait_for_file(self, name: str, timeout_seconds: int) -> bytes:
        deadline = time.monotonic() + timeout_seconds
        while (content := self.read_file(name)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{self.address}:{self.port} has not served /{self.run_name}/{name} within"
                    f" {timeout_seconds} s; merge must run there with the same runs"
                )
            time.sleep(POLL_SECONDS)
        return content

    def upload_file(self, file: Path) -> None:
        """Uploads `file` under its own name, and retries after a failure of the network."""
        deadline = time.monotonic() + UPLOAD_TIMEOUT_SECONDS
        while True:
            connection = self.open_connection()
            try:
                with file.open("rb") as body:
                    headers = {"Content-Length": str(file.stat().st_size)}
                    connection.request("PUT", f"/{self.run_name}/{file.name}", body, headers)
                response = connection.getresponse()
                if response.status != 204:
                    raise ValueError(f"the collector has refused {file}: {response.reason}")
                return
            except (OSError, http.client.HTTPException) as error:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"cannot upload {file} to {self.address}: {error}")
                time.sleep(POLL_SECONDS)
            finally:
                connection.close()

    def open_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(
            self.address, self.port, timeout=SOCKET_TIMEOUT_SECONDS, blocksize=CHUNK_BYTES
        )
