#!/usr/bin/env python3
"""Books on three public nodes and six behind routers that restart and change their addresses.

Usage: sudo release/check_home_network.py PATH_TO_BIN_QUORATE

Needs Debian's iproute2, nftables, conntrack and miniupnpd-nftables. Everything runs in new network
and PID namespaces, which have no link to the machine's own network.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PUBLIC_HOSTS = ["public1", "public2", "public3"]
HOME_INDEXES = range(1, 7)
CLOSED_INDEX = 7
ROUTER_RULES = """
flush ruleset
table inet filter {
  chain miniupnpd {}
  chain prerouting_miniupnpd {}
  chain postrouting_miniupnpd {}
  chain input {
    type filter hook input priority 0; iifname "wan" meta l4proto udp ct state new drop;
  }
  chain forward { type filter hook forward priority 0; jump miniupnpd; }
  chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
  chain postrouting {
    type nat hook postrouting priority 100; jump postrouting_miniupnpd;
    meta nfproto ipv4 oifname "wan" masquerade;
  }
}
"""


def run_shell(host, script, stdin=None):
    """Runs a script in the namespace of a host, or of the switch if host is None."""
    prefix = ["ip", "netns", "exec", host] if host else []
    subprocess.run([*prefix, "sh", "-ec", script], input=stdin, text=True, check=True)


def start_process(host, *command):
    with open(f"{host}.log", "a") as log:
        return subprocess.Popen(["ip", "netns", "exec", host, *command], stdout=log, stderr=log)


def run_quorate(host, arguments, stdin=None):
    command = ["ip", "netns", "exec", host, QUORATE, *arguments.split()]
    return subprocess.run(command, input=stdin, text=True, capture_output=True, check=False).stdout


def add_host(host, parent, parent_device):
    run_shell(None, f"ip netns add {host}")
    run_shell(parent, f"ip link add {parent_device} up type veth peer name wan netns {host}")
    run_shell(host, "ip link set lo up; ip link set wan up")


def add_public_host(host, *addresses):
    add_host(host, None, host)
    run_shell(None, f"ip link set {host} master switch")
    for address in addresses:
        run_shell(host, f"ip address add {address} dev wan {'nodad' if ':' in address else ''}")
        if ":" in address:
            run_shell(host, "ip -6 route add default via 2001:db8::ffff")


class Router:
    """A NAT with one host behind it. Those with an even index also route IPv6."""

    def __init__(self, index):
        self.name = f"router{index}"
        self.index = index
        self.daemon = None
        add_public_host(self.name, f"2001:db8::1{index}/64")
        add_host(f"home{index}", self.name, "lan")
        run_shell(self.name, "ip address add 192.168.1.1/24 dev lan")
        run_shell(self.name, "sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        self.set_host_address("192.168.1.50")
        if index % 2 == 0:
            prefix = f"2001:db8:{index}::"
            run_shell(None, f"ip route add {prefix}/64 via 2001:db8::1{index}")
            run_shell(self.name, f"ip address add {prefix}1/64 dev lan nodad")
            run_shell(f"home{index}", f"ip address add {prefix}50/64 dev wan nodad")
            run_shell(f"home{index}", f"ip -6 route add default via {prefix}1")
        self.restart_router(f"11.0.0.1{index}", outage_seconds=0)

    def set_host_address(self, address):
        run_shell(
            f"home{self.index}",
            f"ip -4 address flush dev wan; ip address add {address}/24 dev wan;"
            " ip route add default via 192.168.1.1",
        )

    def change_address(self, address):
        run_shell(self.name, f"ip -4 address flush dev wan; ip address add {address}/24 dev wan")
        self.address = address

    def restart_router(self, address, outage_seconds=3):
        """Loses every mapping and connection, and returns with a possibly different address."""
        if self.daemon:
            self.daemon.kill()
            self.daemon.wait()
        run_shell(self.name, "ip -4 address flush dev wan")
        run_shell(self.name, "nft -f -; conntrack -F 2>/dev/null", ROUTER_RULES)
        time.sleep(outage_seconds)
        self.change_address(address)
        uses_upnp = self.index % 3 != 0
        Path(f"{self.name}.conf").write_text(
            "ext_ifname=wan\nlistening_ip=lan\n"
            f"enable_upnp={'yes' if uses_upnp else 'no'}\n"
            f"enable_natpmp={'no' if uses_upnp else 'yes'}\n"
            f"uuid=00000000-0000-0000-0000-00000000000{self.index}\n"
        )
        self.daemon = start_process(
            self.name, "miniupnpd", "-d", "-f", f"{self.name}.conf", "-P", f"{self.name}.pid"
        )


def fetch_status():
    text = run_quorate("ipv4", "status --json --invite invite")
    Path("status.json").write_text(text)
    return json.loads(text)


def wait_until(description, condition):
    start = time.monotonic()
    while not condition(status := fetch_status()):
        if time.monotonic() - start > 180:
            sys.exit(f"timeout before {description}: {json.dumps(status)}")
        time.sleep(1)
    print(f"{description}: after {time.monotonic() - start:.0f} s", flush=True)


def wait_until_all_own(description, routers):
    expected = {f"{ip}:7000" for ip in ["11.0.0.1", "11.0.0.2", "11.0.0.103"]}
    expected |= {router.address for router in routers}

    def have_shards(status):
        owners = {owner["address"] for shard in status["shards"] for owner in shard["owners"]}
        return expected <= owners | {address.split(":")[0] for address in owners}

    wait_until(f"all nine nodes own shards {description}", have_shards)


def run_bookings(host, stop, results):
    request = json.dumps({"add": {f"{host}/{index}": {"delta": 1} for index in range(8)}})
    while not stop.wait(0.5):
        result = json.loads(run_quorate(host, "txn --json --invite invite", request))
        results.append(result["outcome"])
        if result["outcome"] != "committed":
            print(host, result, flush=True)


def start_network():
    run_shell(None, "mkdir -p /run/netns; mount -t tmpfs none /run/netns")
    run_shell(None, "ip link add switch up type bridge; sysctl -q net.ipv6.conf.all.forwarding=1")
    run_shell(None, "ip address add 2001:db8::ffff/64 dev switch nodad")
    for index, host in enumerate(PUBLIC_HOSTS, 1):
        add_public_host(host, f"11.0.0.{index}/24", f"2001:db8::{index}/64")
    run_shell("public3", "ip address add 11.0.0.103/24 dev wan")
    add_public_host("ipv4", "11.0.0.4/24")
    add_public_host("ipv6", "2001:db8::6/64")
    routers = [Router(index) for index in HOME_INDEXES]
    Router(CLOSED_INDEX)
    listen = "--listen=0.0.0.0:7000"
    init = f"init --data-directory public1 {listen} --eligibility-delay 2s"
    Path("invite").write_text(run_quorate("public1", init))
    mapping_hosts = [f"home{index}" for index in HOME_INDEXES]
    for host in [*PUBLIC_HOSTS, *mapping_hosts, f"home{CLOSED_INDEX}"]:
        options = [listen, "--invite=invite", *(["--map-port"] if host in mapping_hosts else [])]
        options += ["--advertise=11.0.0.103:0,[2001:db8::3]:0"] if host == "public3" else []
        start_process(host, QUORATE, "node", f"--data-directory={host}", *options)
    return routers


def check_network():
    routers = start_network()
    wait_until_all_own("at the start", routers)
    wait_until(
        "status explains the node without a mapping",
        lambda status: any(
            node["address"].startswith(f"11.0.0.1{CLOSED_INDEX}:") and "NAT" in str(node)
            for node in status["nodes"]
        ),
    )
    stop = threading.Event()
    results = {"ipv4": [], "ipv6": []}
    threads = [
        threading.Thread(target=run_bookings, args=(host, stop, outcomes), daemon=True)
        for host, outcomes in results.items()
    ]
    for thread in threads:
        thread.start()
    routers[1].change_address("11.0.0.22")
    wait_until_all_own("after a running router changed its address", routers)
    for router in routers[0], routers[2]:
        router.restart_router(router.address)
        time.sleep(15)
        router.restart_router(f"11.0.0.2{router.index}")
        wait_until_all_own(f"after {router.name} restarted twice", routers)
    routers[4].set_host_address("192.168.1.51")
    routers[4].restart_router("11.0.0.25", outage_seconds=0)
    wait_until_all_own("after a laptop moved", routers)
    stop.set()
    for thread in threads:
        thread.join()
    for host, outcomes in results.items():
        records = json.loads(run_quorate(host, f"get --json --invite invite {host}/0 {host}/7"))
        print(f"{host}-only client: {outcomes.count('committed')} of {len(outcomes)} committed")
        if {record["value"] for record in records["records"]} != {str(len(outcomes))}:
            sys.exit(f"expected {len(outcomes)} bookings, got {records}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    QUORATE = os.path.abspath(sys.argv[1])
    if "QUORATE_IN_NAMESPACE" not in os.environ:
        os.environ["QUORATE_IN_NAMESPACE"] = "1"
        flags = ["--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    os.chdir(tempfile.mkdtemp(prefix="quorate-home-"))
    print(f"logs: {os.getcwd()}", flush=True)
    check_network()
