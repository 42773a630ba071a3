using System;
using System.Collections.Generic;
using System.Linq;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    internal interface IConnectorListener
    {
        void OnConnected(string url, string subject, long serverTimeMs);

        /// <summary>The connection's requests get no response.</summary>
        void OnDisconnected(string url);

        void OnNotification(JObject notification);

        void OnTokenRefused(Problem problem);
    }

    /// <summary>
    /// Keeps one authenticated connection. A silent worker may only be slow, so its connection stays open during the
    /// search for another, and whichever answers first is used. Attempts overlap for the same reason: aborting a slow
    /// handshake would waste the work of a worker that is already busy.
    /// </summary>
    internal sealed class Connector : IConnectionListener
    {
        private const int SuspectAfterIntervals = 4;
        private const int MaxSuspicionDoublings = 4;
        private const int MaxConcurrentAttempts = 3;
        private const int StableConnectionMs = 5000;
        private const int UnavailabilityMemoryMs = 10000;

        private readonly EventLoop loop;
        private readonly string[] urls;
        private readonly Uri[] socketUris;
        private readonly Func<Task<string>> getToken;
        private readonly double pingIntervalMs;
        private readonly IConnectorListener listener;
        private readonly Backoff backoff = new Backoff();

        /// <summary>Lets every connection of this client continue the same session.</summary>
        private readonly string sessionKey = Guid.NewGuid().ToString("N");

        /// <summary>Not authenticated yet; oldest first.</summary>
        private readonly List<Connection> attempts = new List<Connection>();

        /// <summary>Gets the next token, also one that was requested for a connection that has timed out since.</summary>
        private Connection tokenRecipient;

        private bool isSearching = true;
        private CancellationTokenSource attemptTimer;
        private int nextUrlIndex;

        /// <summary>The first connection may also wait for DNS and for assemblies to load.</summary>
        private int slowAttemptCount = 2;

        /// <summary>Connections and attempts that failed since the last stable connection.</summary>
        private int failureCount;

        private int tokenRefusalCount;
        private long connectedAtMs;

        /// <summary>Each recent suspicion doubles the silence that causes the next.</summary>
        private int suspicionCount;

        private long suspectedAtMs;

        /// <summary>Connections left during the current series of <c>gateway_unavailable</c> errors.</summary>
        private int switchCount;

        private double nextSwitchAtMs;
        private long unavailableAtMs;

        public Connector(
            EventLoop loop, string[] urls, Func<Task<string>> getToken, double pingIntervalMs, IConnectorListener listener)
        {
            if (urls.Length == 0 || !urls.All(url => Regex.IsMatch(url, "^(http|ws)s?://[^?#]+$")))
            {
                string urlList = string.Join(", ", urls);
                throw new ArgumentException($"urls ({urlList}) must be one or more HTTP or HTTPS base URLs");
            }
            this.loop = loop;
            this.urls = urls;
            this.getToken = getToken;
            this.pingIntervalMs = pingIntervalMs;
            this.listener = listener;
            socketUris = Array.ConvertAll(urls, url => new Uri(Regex.Replace(url, "^http", "ws").TrimEnd('/') + "/v1/ws"));
        }

        /// <summary>The authenticated connection, or null.</summary>
        public Connection Current { get; private set; }

        public string LastFailure { get; private set; } = "no response";

        public void StartAttempt()
        {
            int urlIndex = nextUrlIndex++ % urls.Length;
            attempts.Add(new Connection(loop, urlIndex, socketUris[urlIndex], pingIntervalMs, this));
            if (attempts.Count > MaxConcurrentAttempts)
            {
                attempts[0].Close();
                attempts.RemoveAt(0);
            }
            attemptTimer = loop.Schedule(backoff.ComputeSpacingMs(slowAttemptCount), () =>
            {
                slowAttemptCount++;
                StartAttempt();
            });
        }

        /// <summary>Returns whether the connection was given up, to get a new token or another worker.</summary>
        public bool ReconnectIfNeeded(Problem problem)
        {
            bool isNeeded = problem.Code == ErrorCodes.Unauthenticated
                || (problem.IsRetryable && problem.Reason == "gateway_unavailable" && TryReserveSwitch());
            if (isNeeded) ReplaceConnection(problem.Detail);
            return isNeeded;
        }

        public void ReplaceConnection(string description)
        {
            if (Current != null) OnFailure(Current, description);
        }

        public void Close()
        {
            StopSearch();
            Current?.Close();
            Current = null;
        }

        public async void OnOpen(Connection connection)
        {
            CancelAttemptsExcept(connection);
            tokenRecipient = connection;
            try
            {
                string token = await getToken();
                var request = new JObject { ["token"] = token, ["session"] = sessionKey, ["acceptsBatches"] = true };
                Connection recipient = tokenRecipient;
                tokenRecipient = null;
                recipient?.SendRequest("authenticate", request, response => HandleAuthentication(recipient, response));
            }
            catch (Exception error)
            {
                if (connection != tokenRecipient) return;
                OnFailure(connection, $"the token function threw {error.GetType().Name}: {error.Message}");
            }
        }

        public void OnInput(Connection connection)
        {
            if (connection != Current) return;
            if (isSearching) StopSearch();
            if (loop.NowMs - suspectedAtMs > StableConnectionMs) suspicionCount = 0;
        }

        public void OnSilence(Connection connection, long intervalCount)
        {
            // Closing a connection wastes its work, so it takes a longer silence than starting a search.
            int factor = connection != Current ? 2 : isSearching ? 4 : 1;
            if (intervalCount < factor * (SuspectAfterIntervals << suspicionCount)) return;
            suspicionCount = Math.Min(suspicionCount + 1, MaxSuspicionDoublings);
            suspectedAtMs = loop.NowMs;
            if (isSearching) OnFailure(connection, "no response");
            else StartSearch(connection);
        }

        public void OnNotification(JObject notification) => listener.OnNotification(notification);

        public void OnFailure(Connection connection, string description)
        {
            string url = urls[connection.UrlIndex];
            LastFailure = $"{url}: {description}";
            connection.Close();
            if (connection == Current)
            {
                Current = null;
                StartSearch(connection);
                listener.OnDisconnected(url);
            }
            else if (attempts.Remove(connection))
            {
                RetryAfterFailure();
            }
        }

        /// <summary>
        /// Even one URL may lead to another worker. If that is unavailable too, the fault is probably in a shard, so
        /// each further switch waits longer, and the other shards' calls keep running.
        /// </summary>
        private bool TryReserveSwitch()
        {
            long nowMs = loop.NowMs;
            if (nowMs - unavailableAtMs > UnavailabilityMemoryMs) switchCount = 0;
            unavailableAtMs = nowMs;
            if (switchCount > 0 && nowMs < nextSwitchAtMs) return false;
            nextSwitchAtMs = nowMs + backoff.ComputeSpacingMs(switchCount++);
            return true;
        }

        private void StartSearch(Connection previous)
        {
            if (isSearching) return;
            isSearching = true;
            nextUrlIndex = previous.UrlIndex + 1;
            slowAttemptCount = 0;
            if (loop.NowMs - connectedAtMs > StableConnectionMs) failureCount = 0;
            RetryAfterFailure();
        }

        private void RetryAfterFailure()
        {
            // Every worker is tried once before the first delay.
            int retryCount = ++failureCount - urls.Length;
            attemptTimer?.Cancel();
            attemptTimer = loop.Schedule(retryCount < 0 ? 0 : backoff.ComputeDelayMs(retryCount), StartAttempt);
        }

        private void StopSearch()
        {
            isSearching = false;
            CancelAttemptsExcept(Current);
            attempts.Clear();
        }

        private void CancelAttemptsExcept(Connection kept)
        {
            attemptTimer?.Cancel();
            foreach (Connection attempt in attempts.FindAll(other => other != kept))
            {
                attempts.Remove(attempt);
                attempt.Close();
            }
        }

        private void HandleAuthentication(Connection connection, JObject response)
        {
            Problem problem = Problem.ReadError(response);
            if (problem != null)
            {
                OnFailure(connection, problem.Detail);
                // One refusal is not final: that worker may not have received a new key yet.
                if (!problem.IsRetryable && Current == null && ++tokenRefusalCount > 1) listener.OnTokenRefused(problem);
                return;
            }
            ReplaceConnection("no response");
            Current = connection;
            StopSearch();
            connectedAtMs = loop.NowMs;
            tokenRefusalCount = 0;
            JToken identity = response["result"];
            listener.OnConnected(urls[connection.UrlIndex], (string)identity["subject"], (long)identity["serverTime"]);
        }
    }
}
