using System;
using System.Threading;
using System.Threading.Tasks;

namespace Leasehold
{
    /// <summary>Runs the application's code outside the event loop, which it therefore cannot block.</summary>
    internal sealed class CallbackDispatcher
    {
        private readonly SynchronizationContext context;
        private Task lastListener = Task.CompletedTask;

        /// <param name="context">Null selects the thread pool.</param>
        public CallbackDispatcher(SynchronizationContext context)
        {
            this.context = context;
        }

        /// <summary>Keeps the order. An exception goes to the context, which in Unity logs it.</summary>
        public void PostListener(Action listener)
        {
            if (context != null)
            {
                context.Post(_ => listener(), null);
                return;
            }
            lastListener = lastListener.ContinueWith(_ => listener(), TaskScheduler.Default);
            lastListener.ContinueWith(
                failed => Console.Error.WriteLine(failed.Exception.InnerException),
                CancellationToken.None,
                TaskContinuationOptions.OnlyOnFaulted,
                TaskScheduler.Default);
        }

        public Task<string> FetchTokenAsync(Func<Task<string>> getToken)
        {
            if (context == null) return Task.Run(getToken);
            var started = new TaskCompletionSource<Task<string>>();
            Func<Task<string>> getTokenWithoutThrowing = async () => await getToken();
            context.Post(_ => started.SetResult(getTokenWithoutThrowing()), null);
            return started.Task.Unwrap();
        }
    }
}
