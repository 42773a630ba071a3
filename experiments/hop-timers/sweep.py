#!/usr/bin/env python3
"""Runs step N of a plan, where N counts the earlier invocations. Usage: sweep.py BASE_DIR CANDIDATE_DIR [N]"""
import glob, json, os, re, statistics, subprocess, sys, time

base, candidate = map(os.path.abspath, sys.argv[1:3])
work = os.environ.get("SWEEP_DIR", "/tmp/sweep")
os.makedirs(work, exist_ok=True)
index = int(sys.argv[3]) if len(sys.argv) > 3 else len(glob.glob(work + "/step-*"))
directory = f"{work}/step-{index}"
os.makedirs(directory)
tuning = directory + "/tuning"
size = os.environ.get("SWEEP_SIZE", "--scale 1").split()
START, WINDOW = int(os.environ.get("SWEEP_START", 55)), int(os.environ.get("SWEEP_WINDOW", 5))
OLD = dict(floor=2000, idleRate=4000, ackWindow=0, gatewayPace=2000, clientPace=300, poll=1000, slice=1000,
           earlyEnd=0, round=1500, inFlight=128, syncClock=0, alarm=8000, offload=8192, direct=0, multiple=100)
rows, current = {"old": OLD}, OLD
for name, change in [("early", dict(earlyEnd=1)), ("slice", dict(slice=250)), ("cp0", dict(clientPace=0)), ("poll0", dict(poll=0)),
                     ("gw1", dict(gatewayPace=1000)), ("fl1", dict(floor=1000)), ("M", dict(direct=1))]:
    rows[name] = current = {**current, **change}
for name, change in [("sync", dict(syncClock=1, round=0)), ("if1", dict(inFlight=1, round=0)), ("if2", dict(inFlight=2, round=0)),
                     ("alarm1", dict(alarm=1000)), ("inline", dict(offload=1 << 20)), ("poll.5", dict(poll=500, clientPace=300)),
                     ("x4", dict(floor=4000, gatewayPace=4000, round=3000)), ("gw0", dict(gatewayPace=0)),
                     ("half", dict(floor=500, gatewayPace=500)), ("fl0", dict(floor=0, idleRate=0)),
                     ("ack", dict(floor=0, multiple=0, ackWindow=1, syncClock=1, round=0)),
                     ("none", dict(floor=0, multiple=0, gatewayPace=0, syncClock=1, round=0))]:
    rows[name] = {**current, **change}

def select_settings(name):
    with open(tuning + ".new", "w") as file:
        file.write(" ".join(f"{key}={value}" for key, value in rows[name].items()))
    os.rename(tuning + ".new", tuning)

def summarize_pauses(role):
    pauses = [float(match[2]) for path in glob.glob(f"{directory}/gc-{role}-*") for match in
              re.finditer(r"^\[([\d.]+)s.*Pause.* ([\d.]+)ms", open(path).read(), re.M) if float(match[1]) > 75]
    return f"{role} gc n={len(pauses)} p50={statistics.median(pauses):.0f} max={max(pauses):.0f}" if pauses else ""

def run_world(home, names, worker_options="", final="M"):
    select_settings("old")
    env = dict(os.environ, HOP_TUNING=tuning, LEASEHOLD_WORKER_JAVA_OPTIONS=f"-Xlog:gc:file={directory}/gc-w-%p {worker_options}",
               LEASEHOLD_STORE_JAVA_OPTIONS=f"-Xlog:gc:file={directory}/gc-s-%p")
    warm_up = START - 12 + WINDOW * len(names) + (6 if names else 0)
    process = subprocess.Popen([home + "/bin/leasehold", "bench", *size, "--stored-objects", "1", "--warm-up", str(max(1, warm_up)), "--duration", "12",
                                "--report", directory + "/report.json"], env=env, stdout=open(directory + "/out", "w"), stderr=subprocess.STDOUT)
    while names and not os.path.exists(tuning + ".origin") and process.poll() is None:
        time.sleep(0.2)
    for position, name in enumerate(names + [final] if names else []):
        time.sleep(max(0, float(open(tuning + ".origin").read()) + START + WINDOW * position - time.time()))
        select_settings(name)
    process.wait()
    text = open(directory + "/out").read()
    if not os.path.exists(directory + "/report.json"):
        return print(text[-1500:])
    report = json.load(open(directory + "/report.json"))
    stages = sorted(report["timeline"][-15]["usage"]["hopMicrosByStage"])
    stages = [stage for stage in stages if re.search("period|trip|queue|ackn|commit", stage)]
    print("p50 p99 w s idle steal kticks", *[re.sub(".*[ :]", "", stage)[:7] for stage in stages])
    def print_row(name, start, end):
        points = report["timeline"][start:end]
        get = lambda function: statistics.median(map(function, points))
        print(name, "%.1f %.0f" % (get(lambda p: p["commands"]["p50Millis"]), get(lambda p: p["commands"]["p99Millis"])),
              *["%.1f" % get(lambda p: p["usage"][key]) for key in ("workerCores", "storeCores", "idleCores")],
              "%.0f %.0f" % (get(lambda p: p["usage"]["stealCores"]), get(lambda p: p["usage"]["ticksPerSecond"]) / 1000),
              *["%.1f" % (get(lambda p: p["usage"]["hopMicrosByStage"].get(stage, 0)) / 1000) for stage in stages])
    for position, name in enumerate(names):
        print_row(name, START + WINDOW * position + 1, START + WINDOW * (position + 1))
    calm = int(next(phase for phase in report["phases"] if phase["name"] == "calm")["startSecond"])
    print_row(f"calm@{calm}", calm + 3, calm + 12)
    print(*[f"{m[1][0]}:{m[2][-9:]} {m[3]}/{m[4]}" for m in re.finditer(r"^\| (\w+): `(.*?)` \| (\S+) \| (\S+)", text, re.M)][:12])
    print(summarize_pauses("w"), summarize_pauses("s"), *re.findall(r"^(?:Commands|Load held).*", text, re.M))

def run_counter(home, names):
    harness = os.environ["SWEEP_PEERS"]
    java_home = subprocess.check_output(["bash", "-c", "source bin/find-jdk.sh; echo $JAVA_HOME"], cwd=home, text=True).strip()
    subprocess.check_call([java_home + "/bin/javac", "-d", directory + "/generator", *glob.glob(harness + "/generator/*.java")])
    select_settings("old")
    env = dict(os.environ, HOP_TUNING=tuning, JAVA_HOME=java_home, INSTALL_DIR=directory, LEASEHOLD_HOME=home, CPU_RANGE=os.environ.get("CPU_RANGE", "20-31"))
    steps = ["zipf:4096:3", "rate:5000:2", "hot:1:2", "hot:64:1"]
    process = subprocess.Popen([harness + "/run.sh", "leasehold", directory + "/run", "initialize", "warm-up-zipf:2048:" + str(START // 3), *steps * len(names), "verify"],
                               env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    remaining = list(names)
    for line in process.stdout:
        if os.environ.get("SWEEP_VERBOSE") or not any(step in line for step in steps):
            print(line.strip()[-250 if os.environ.get("SWEEP_VERBOSE") else -60:])
        else:
            print(" ", *re.findall(r"(?:per_s|cores|p50_ms)=([\d.]+)", line), end="\n" if steps[-1] in line else "")
        if ("warm-up" in line or steps[-1] in line) and remaining:
            print(remaining[0], end="")
            select_settings(remaining.pop(0))

names = list(rows)
names[-2:] = ["none", "ack"]
[lambda: run_world(base, []),
 lambda: run_world(candidate, names),
 lambda: run_counter(base, ["old", "old"]),
 lambda: run_counter(candidate, ["old", "poll0", "M", "sync", "if1", "gw0", "fl0", "none", "M", "none", "ack"]),
 lambda: run_world(candidate, ["old", "M", "sync", "fl0", "M"], "-XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -XX:ConcGCThreads=1 -XX:ParallelGCThreads=2 -Xms2g"),
 lambda: run_world(candidate, names[:-2][::-1] + names[-2:]),
][index]()
