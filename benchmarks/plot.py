#!/usr/bin/env python3
"""Draws the plots of journal/earlier-figures.md from the reports in benchmarks/results. Needs gnuplot."""

import json
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "benchmarks" / "results"
IMAGES = ROOT / "journal" / "images"

Series = dict[str, list[tuple[float, float]]]


def load_report(name: str) -> dict:
    return json.loads((RESULTS / f"{name}.json").read_text())


def draw_plot(name: str, settings: str, style: str, series: Series) -> None:
    plots = ", ".join(f"'-' with {style} lw 2 title '{title}'" for title in series)
    lines = [
        "set terminal pngcairo size 720,380 font 'sans,10'",
        f"set output '{IMAGES / name}.png'",
        "set grid",
        settings,
        f"plot {plots}",
    ]
    for points in series.values():
        lines += [f"{x} {y}" for x, y in points] + ["e"]
    subprocess.run(["gnuplot"], input="\n".join(lines), text=True, check=True)


def compute_tail(report: dict) -> list[tuple[float, float]]:
    """Returns the percentage of committed bookings that are slower than each latency."""
    histogram = report["booking_histogram"]
    total_count = remaining_count = sum(count for _, count in histogram)
    points = []
    for latency_ms, count in histogram:
        points.append((latency_ms / 1000, 100 * remaining_count / total_count))
        remaining_count -= count
    return points


def collect_scale_out() -> Series:
    """Reads scale-out-VERSION-COUNT.json for each version and number of machines."""
    series: Series = {}
    for path in sorted(RESULTS.glob("scale-out-*-*.json"), reverse=True):
        report = load_report(path.stem)
        points = series.setdefault(f"Quorate {path.stem.split('-')[2]}", [])
        points.append((int(path.stem.split("-")[3]), report["committed_per_second"]))
    return {title: sorted(points) for title, points in series.items()}


def main() -> None:
    if scale_out := collect_scale_out():
        draw_plot(
            "scale-out",
            "set logscale xy 2; set xtics (7, 28, 112); set key left; set format y '%.0f';"
            "set xlabel 'Machines'; set ylabel 'Bookings/s'",
            "linespoints",
            scale_out,
        )
    draw_plot(
        "latency-distribution",
        "set logscale y; set xrange [0:10]; set yrange [0.05:100];"
        "set xlabel 'Booking latency, s'; set ylabel 'Bookings that are slower, %'",
        "lines",
        {
            "Quorate 0.2.0, 400 nodes": compute_tail(load_report("standard-0.2.0-400")),
            "Quorate 0.1.0, 1,000 nodes, an hour with two faults": compute_tail(
                load_report("standard-0.1.0-1000")
            ),
        },
    )
    draw_plot(
        "regional",
        "set yrange [0:]; set xlabel 'Time, s'; set ylabel 'Bookings/s'; set key bottom",
        "lines",
        {
            "committed": [
                (row["second"], row["committed_count"])
                for row in load_report("regional-0.2.0-400")["timeline"]
            ]
        },
    )


if __name__ == "__main__":
    main()
