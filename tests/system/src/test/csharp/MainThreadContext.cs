using System;
using System.Collections.Concurrent;
using System.Threading;
using System.Threading.Tasks;

/// <summary>Runs posted callbacks in order on one thread, as a game engine's context does.</summary>
internal sealed class MainThreadContext : SynchronizationContext
{
    private readonly BlockingCollection<Action> callbacks = new BlockingCollection<Action>();

    public static void RunUntilComplete(Func<Task> start)
    {
        var context = new MainThreadContext();
        SetSynchronizationContext(context);
        Task task = start();
        while (!task.IsCompleted) context.callbacks.Take()();
        task.GetAwaiter().GetResult();
    }

    public override void Post(SendOrPostCallback callback, object state) => callbacks.Add(() => callback(state));

    public override SynchronizationContext CreateCopy() => this;
}
