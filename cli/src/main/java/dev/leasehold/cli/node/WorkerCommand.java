package dev.leasehold.cli.node;

import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.server.NodeOptions;
import dev.leasehold.server.NodeProcesses;
import dev.leasehold.server.ScriptLog;
import dev.leasehold.server.WorkerOptions;
import dev.leasehold.server.WorkerProcess;
import dev.leasehold.server.logging.LogConfigurator;
import dev.leasehold.server.logging.OutOfMemoryExit;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "worker",
    description = "Run one worker, which executes scripts and serves the API.",
    footer = EnvironmentDefaults.HELP,
    defaultValueProvider = EnvironmentDefaults.class)
public final class WorkerCommand implements Callable<Integer> {
  @Mixin private final NodeOptions node = new NodeOptions();
  @Mixin private final WorkerOptions options = new WorkerOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LogConfigurator.useJsonLines(node.name);
    OutOfMemoryExit.install();

    WorkerProcess worker = startNode(ScriptLog::writeToLog);
    NodeProcesses.runUntilSignal(worker::drain, worker);
    return 0;
  }

  WorkerProcess startNode(Consumer<ScriptLogEntry> scriptOutput) throws IOException {
    return new WorkerProcess(node, options, new ScriptLog(scriptOutput));
  }
}
