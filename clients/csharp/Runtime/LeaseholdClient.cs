using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Connects in the background, and stays connected until it is disposed. Thread-safe.</summary>
    public sealed class LeaseholdClient : IDisposable, IConnectorListener
    {
        private readonly EventLoop loop = new EventLoop();
        private readonly CallbackDispatcher callbacks;
        private readonly Connector connector;
        private readonly CallTable calls;
        private readonly SubscriptionTable subscriptions;
        private readonly WatchTable watches;
        private readonly SignalSender signals;
        private readonly Action<LeaseholdException> onSignalError;
        private readonly double defaultTimeoutMs;
        private readonly Action<string> onConnected;
        private readonly Action<string> onDisconnected;

        /// <summary>Ensures that no request is posted after the action that fails all requests.</summary>
        private readonly object disposalLock = new object();

        private volatile bool isDisposed;

        public LeaseholdClient(IEnumerable<string> urls, string token, ClientOptions options = null)
            : this(urls, () => Task.FromResult(token), options)
        {
        }

        /// <param name="urls">The workers' base URLs. They are tried in order, so shuffle them to spread clients.</param>
        /// <param name="getToken">Called for every new connection, so it can replace an expired token.</param>
        public LeaseholdClient(IEnumerable<string> urls, Func<Task<string>> getToken, ClientOptions options = null)
        {
            if (getToken == null) throw new ArgumentNullException(nameof(getToken));
            options = options ?? new ClientOptions();
            defaultTimeoutMs = ConvertToMilliseconds(options.Timeout, nameof(options.Timeout));
            double pingIntervalMs = ConvertToMilliseconds(options.PingInterval, nameof(options.PingInterval));
            onConnected = options.OnConnected;
            onDisconnected = options.OnDisconnected;
            callbacks = new CallbackDispatcher(options.CallbackContext);
            connector = new Connector(loop, urls.ToArray(), () => callbacks.FetchTokenAsync(getToken), pingIntervalMs, this);
            calls = new CallTable(loop, connector, new ServerClock(loop, options.GetWallTimeMs));
            subscriptions = new SubscriptionTable(loop, connector, PostListener);
            watches = new WatchTable(loop, connector, PostListener);
            signals = new SignalSender(loop, connector);
            onSignalError = options.OnSignalError ?? (error => { throw error; });
            loop.Post(connector.StartAttempt);
        }

        /// <summary>Runs a method or query at most once. Fails with a <see cref="LeaseholdException"/>.</summary>
        /// <param name="args">A <see cref="JToken"/>, or anything that Json.NET serializes. Null sends <c>{}</c>.</param>
        public async Task<CallResult> CallAsync(
            string objectId, string method, object args = null, CallOptions options = null)
        {
            options = options ?? new CallOptions();
            double timeoutMs = options.Timeout.HasValue
                ? ConvertToMilliseconds(options.Timeout.Value, nameof(options.Timeout))
                : defaultTimeoutMs;
            var call = new PendingCall(objectId, method, args, options);
            PostRequest(() => calls.StartCall(call, timeoutMs));
            return await call.Outcome.Task.ConfigureAwait(false);
        }

        /// <summary>
        /// Subscribes to an object's events, until the result is disposed. A client can have one subscription per
        /// object. Every event emitted after the task completes is delivered or is covered by a gap.
        /// </summary>
        public Task<IDisposable> SubscribeAsync(string objectId, SubscribeOptions options)
        {
            try
            {
                PendingCall.RequireEncodable(objectId);
            }
            catch (LeaseholdException error)
            {
                return Task.FromException<IDisposable>(error);
            }
            var subscription = new Subscription(
                objectId, options, disposed => loop.Post(() => subscriptions.RemoveSubscription(disposed)));
            PostRequest(() => subscriptions.StartSubscription(subscription, defaultTimeoutMs));
            return subscription.Start.Task;
        }

        /// <summary>Keeps a copy of a view's value current, until the result is disposed. Completes with the first value.</summary>
        /// <param name="args">As for <see cref="CallAsync"/>.</param>
        public async Task<Watch> WatchAsync(string objectId, string view, object args = null, WatchOptions options = null)
        {
            options = options ?? new WatchOptions();
            var watch = new Watch(
                PendingCall.CreateRequest(objectId, "view", view, args, options.Caller),
                options,
                disposed => loop.Post(() => watches.RemoveWatch(disposed)));
            PostRequest(() => watches.StartWatch(watch, defaultTimeoutMs));
            return await watch.Start.Task.ConfigureAwait(false);
        }

        /// <summary>Runs a signal of the object at most once. There is no response, and it is lost in a failure.</summary>
        /// <param name="args">As for <see cref="CallAsync"/>.</param>
        /// <param name="caller">The caller on whose behalf a service or admin token acts.</param>
        public void Signal(string objectId, string name, object args = null, string caller = null)
        {
            JObject members = PendingCall.CreateRequest(objectId, "signal", name, args, caller);
            PostRequest(() => signals.SendSignal(members));
        }

        /// <summary>Closes the connection, fails unfinished calls, and discards undelivered events.</summary>
        public void Dispose()
        {
            lock (disposalLock)
            {
                isDisposed = true;
            }
            loop.Post(() =>
            {
                var problem = new Problem(ErrorCodes.Unavailable, "the client was disposed");
                connector.Close();
                calls.AbandonCalls(problem);
                subscriptions.FailSubscriptions(problem);
                watches.FailWatches(problem);
            });
        }

        void IConnectorListener.OnConnected(string url, string subject, long serverTimeMs)
        {
            subscriptions.ResumeSubscriptions();
            signals.SendWaitingSignals();
            watches.ResumeWatches();
            calls.ResumeCalls(subject, serverTimeMs);
            PostListener(() => onConnected?.Invoke(url));
        }

        void IConnectorListener.OnDisconnected(string url)
        {
            calls.SuspendCalls();
            PostListener(() => onDisconnected?.Invoke(url));
        }

        void IConnectorListener.OnNotification(JObject notification)
        {
            if (notification["watch"] != null) watches.HandleMessage(notification);
            else if (notification["signal"] == null) subscriptions.HandleNotification(notification);
            else if (!connector.ReconnectIfNeeded(Problem.ReadError(notification)))
            {
                PostListener(() => onSignalError(Problem.ReadError(notification).CreateException()));
            }
        }

        void IConnectorListener.OnTokenRefused(Problem problem)
        {
            calls.AbandonCalls(problem);
            subscriptions.FailSubscriptions(problem);
            watches.FailWatches(problem);
        }

        private void PostRequest(Action request)
        {
            lock (disposalLock)
            {
                if (isDisposed) throw new ObjectDisposedException(nameof(LeaseholdClient));
                loop.Post(request);
            }
        }

        private void PostListener(Action listener) => callbacks.PostListener(() =>
        {
            if (!isDisposed) listener();
        });

        private static double ConvertToMilliseconds(TimeSpan duration, string name)
        {
            if (duration == Timeout.InfiniteTimeSpan) return double.PositiveInfinity;
            if (duration <= TimeSpan.Zero) throw new ArgumentException($"{name} ({duration}) must be positive");
            return duration.TotalMilliseconds;
        }
    }
}
