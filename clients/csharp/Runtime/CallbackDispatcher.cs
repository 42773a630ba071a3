using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Leasehold
{
    /// <summary>Runs the application's code outside the event loop, which it therefore cannot block.</summary>
    internal sealed class CallbackDispatcher
    {
        private readonly SynchronizationContext context;
        private readonly Queue<Action> waitingListeners = new Queue<Action>();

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
            lock (waitingListeners)
            {
                waitingListeners.Enqueue(listener);
                if (waitingListeners.Count == 1) Task.Run((Action)RunListeners);
            }
        }

        /// <summary>One task runs a whole burst. The running listener stays in the queue, so that no second task starts.</summary>
        private void RunListeners()
        {
            Action listener;
            lock (waitingListeners) listener = waitingListeners.Peek();
            while (listener != null)
            {
                try
                {
                    listener();
                }
                catch (Exception error)
                {
                    Console.Error.WriteLine(error);
                }
                lock (waitingListeners)
                {
                    waitingListeners.Dequeue();
                    listener = waitingListeners.Count == 0 ? null : waitingListeners.Peek();
                }
            }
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
