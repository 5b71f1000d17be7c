"""Samples what each device process uses and waits for, to tell a busy host from a slow device."""

import collections
import contextlib
import json
import os
import threading
import time
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SUMMED_COLUMNS = ("cpu_s", "run_queue_s", "foreign_cpu_s", "steal_s", "read_mb")


class ResourceSampler(threading.Thread):
    """Appends one line per device and second to `path`. `foreign_cpu_s` is the time that other processes ran on the
    device's cores, and `run_queue_s` the time that its threads waited for a core, also behind each other.
    """

    def __init__(self, machines, start_epoch_s, path):
        super().__init__(daemon=True)
        self.machines, self.start_epoch_s, self.path = machines, start_epoch_s, path
        self.stop_event = threading.Event()
        self.counters = {}
        self.totals = collections.defaultdict(collections.Counter)

    def run(self):
        with open(self.path, "w", buffering=1) as output:
            while not self.stop_event.wait(1):
                cpu_times = self.measure_cpu_times()
                for machine in self.machines:
                    # A process can end between any two reads.
                    with contextlib.suppress(OSError, KeyError, StopIteration):
                        print(json.dumps(self.sample_device(machine, cpu_times)), file=output)

    def measure_increase(self, key, value):
        increase = value - self.counters.get(key, 0)
        self.counters[key] = value
        return increase

    def measure_cpu_times(self):
        """Returns the busy and the stolen seconds of each CPU since the previous call."""
        times = {}
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()[1:]):
            if name.startswith("cpu"):
                user, nice, system, _, _, irq, soft_irq, steal = (int(tick) / TICKS_PER_S for tick in ticks[:8])
                busy_s = self.measure_increase((name, "busy"), user + nice + system + irq + soft_irq)
                times[int(name[3:])] = busy_s, self.measure_increase((name, "steal"), steal)
        return times

    def sample_device(self, machine, cpu_times):
        directories = (Path(f"/proc/{process_id}") for process_id in machine.io_cgroup.list_process_ids())
        process = next(directory for directory in directories if b"\0serve\0" in (directory / "cmdline").read_bytes())
        run_queue_s = 0
        for thread in (process / "task").iterdir():
            with contextlib.suppress(OSError):
                run_queue_s += self.measure_increase(thread, int((thread / "schedstat").read_text().split()[1]) / 1e9)
        user_ticks, system_ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        cpu_s = self.measure_increase((process, "cpu"), (int(user_ticks) + int(system_ticks)) / TICKS_PER_S)
        cpus = machine.phone_cpus or machine.shared_cpus
        sample = {
            "cpu_s": cpu_s,
            "run_queue_s": run_queue_s,
            "foreign_cpu_s": sum(cpu_times[cpu][0] for cpu in cpus) - cpu_s,
            "steal_s": sum(cpu_times[cpu][1] for cpu in cpus),
            "read_mb": self.measure_increase((process, "read"), read_field(process / "io", "read_bytes") / 1e6),
            "anonymous_mb": read_field(process / "status", "RssAnon") / 1e3,
        }
        offset_s = time.time() - self.start_epoch_s
        if offset_s > 0:
            self.totals[machine.name].update({column: sample[column] for column in SUMMED_COLUMNS})
        return {"device": machine.index} | {
            column: round(value, 2) for column, value in ({"offset_s": offset_s} | sample).items()
        }

    def format_totals(self):
        rows = [("device", *SUMMED_COLUMNS)]
        rows += [(name, *(round(total[column]) for column in SUMMED_COLUMNS)) for name, total in self.totals.items()]
        return "\n".join("".join(f"{cell:>15}" for cell in row) for row in rows)


def read_field(path, name):
    return int(dict(line.split(":", 1) for line in path.read_text().splitlines())[name].split()[0])
