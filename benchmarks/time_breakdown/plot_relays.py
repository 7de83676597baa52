#!/usr/bin/env python3
"""Prints an SVG plot of the repair rate of each report against its relays for each server."""

import argparse
import json
import math
from pathlib import Path

WIDTH, HEIGHT, LEFT, TOP, BOTTOM = 640, 360, 70, 60, 310
RATE_STEP = 50_000
# Each series is a label, a color, a share of the fractured coins, and the report's field with the time until they healed.
SERIES = [
    ("Until 99% are healed", "#1f6feb", 0.99, "heal_p99_seconds"),
    ("Until all are healed", "#bc4c00", 1.0, "heal_seconds"),
]


def format_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#24292f") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_paths", type=Path, nargs="+", help="the coordinator's JSON reports")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().report_paths]
    points: list[tuple[int, int, float]] = []
    for report in reports:
        for series_index, (_, _, share, field) in enumerate(SERIES):
            rate = share * report["online_fractured_coins"] / report[field]
            points.append((series_index, report["workload"].get("relays", 0), rate))
    column_count = max(relay_count for _, relay_count, _ in points) + 1
    max_rate = RATE_STEP * math.ceil(max(rate for _, _, rate in points) / RATE_STEP)

    def get_x(relay_count: int) -> float:
        return LEFT + (WIDTH - LEFT) * (relay_count + 0.5) / column_count

    def get_y(rate: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * rate / max_rate

    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" '
          'font-size="13">')
    print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    print(format_text(WIDTH / 2, 20, "Coins repaired a second, from the restored server's start; one dot for each run"))
    for rate in range(0, max_rate + 1, RATE_STEP):
        print(f'<path d="M{LEFT} {get_y(rate):.0f}H{WIDTH - 10}" stroke="#d0d7de"/>')
        print(format_text(LEFT - 8, get_y(rate) + 4, f"{rate:,}", "end"))
    for relay_count in range(column_count):
        print(format_text(get_x(relay_count), BOTTOM + 18, str(relay_count)))
    print(format_text(WIDTH / 2, HEIGHT - 10, "Separate relays for each server"))
    for series_index, (label, color, _, _) in enumerate(SERIES):
        print(format_text(WIDTH * (series_index + 1) / 3 + 20 * series_index, 42, f"● {label}", color=color))
    for series_index, relay_count, rate in points:
        x, color = get_x(relay_count) + 20 * series_index - 10, SERIES[series_index][1]
        print(f'<circle cx="{x:.0f}" cy="{get_y(rate):.0f}" r="5" fill="{color}" fill-opacity="0.75"/>')
    print("</svg>")


if __name__ == "__main__":
    main()
