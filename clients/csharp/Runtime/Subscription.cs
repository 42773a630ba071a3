using System;
using System.Threading;
using System.Threading.Tasks;

namespace Leasehold
{
    /// <summary>The position and listeners of one subscription, across connections.</summary>
    internal sealed class Subscription : IDisposable
    {
        private readonly Action<Subscription> onDispose;
        private volatile bool isDisposed;

        public Subscription(string objectId, SubscribeOptions options, Action<Subscription> onDispose)
        {
            if (objectId == null) throw new ArgumentNullException(nameof(objectId));
            if (options?.OnEvent == null || options.OnGap == null)
            {
                throw new ArgumentException("OnEvent and OnGap must be set", nameof(options));
            }
            this.onDispose = onDispose;
            ObjectId = objectId;
            After = options.After;
            OnEvent = options.OnEvent;
            OnGap = options.OnGap;
            OnError = options.OnError ?? (error => { throw error; });
        }

        public string ObjectId { get; }
        public Action<ObjectEvent> OnEvent { get; }
        public Action<long, long> OnGap { get; }
        public Action<LeaseholdException> OnError { get; }

        /// <summary>Completes when the server first confirms the subscription.</summary>
        public TaskCompletionSource<IDisposable> Start { get; } =
            new TaskCompletionSource<IDisposable>(TaskCreationOptions.RunContinuationsAsynchronously);

        public CancellationTokenSource StartTimer { get; set; }

        /// <summary>The last event ID that was reported.</summary>
        public long? After { get; set; }

        public int RetryCount { get; set; }
        public bool IsDisposed => isDisposed;

        public void Dispose()
        {
            isDisposed = true;
            onDispose(this);
        }
    }
}
