"""Times the commands that work on files, for a workload that workload.py wrote."""

import csv
import tempfile
from pathlib import Path

from measure import POLICIES, create_parser, format_seconds, measure_command


def read_column(path: Path, column: str) -> list[str]:
    return [row[column] for row in csv.DictReader(path.read_text().splitlines())]


def write_delay_bounds(directory: Path, network: Path, count: int) -> Path:
    regions, path = sorted(set(read_column(network / "routers.csv", "region"))), directory / f"{count}.txt"
    lines = (
        f"max delay_us {2_000_000 + index} from region={regions[index % len(regions)]}\n" for index in range(count)
    )
    path.write_text("".join(lines))
    return path


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("workload", type=Path)
    arguments = parser.parse_args()
    network, policy = arguments.network, arguments.workload / "production.mr"
    edit = min(arguments.workload.glob("edits/*-drain/production.mr"))
    route = read_column(network / "routers.csv", "name")[-1], read_column(network / "destinations.csv", "prefix")[0]
    simulate = ["simulate", edit, "--network", network]
    with tempfile.TemporaryDirectory() as directory:
        commands = {
            "simulate rasmark.mr": ["simulate", POLICIES / "rasmark.mr", "--network", network],
            "check": ["check", edit],
            "explain": ["explain", *route, "--policy", edit, "--network", network],
            "simulate": simulate,
            "simulate --assertions": [*simulate, "--assertions", arguments.workload / "assertions.txt"],
            "simulate --base": [*simulate, "--base", policy],
        }
        for count in (100, 1000):
            flags = ["--base", policy, "--assertions", write_delay_bounds(Path(directory), network, count)]
            commands[f"the same with {count} delay bounds"] = [*simulate, *flags]
        for label, words in commands.items():
            runs = [measure_command(arguments.binary, *words, "--json") for _ in range(arguments.repeats)]
            usage = f"{min(run.cpu_seconds for run in runs):.2f} CPU s, {max(run.peak_mib for run in runs):.0f} MiB"
            print(f"{label}: {format_seconds(runs)}, {usage}", flush=True)


if __name__ == "__main__":
    main()
