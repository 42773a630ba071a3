using System;
using System.Collections.Generic;
using System.Linq;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Keeps watches alive across connections and retryable errors. Each attempt begins with a snapshot.</summary>
    internal sealed class WatchTable
    {
        private readonly EventLoop loop;
        private readonly Connector connector;
        private readonly Action<Action> postListener;
        private readonly Backoff backoff = new Backoff();
        private readonly HashSet<Watch> watches = new HashSet<Watch>();

        /// <summary>The attempts on the latest connection that have not ended.</summary>
        private readonly Dictionary<long, Watch> watchesByRequestId = new Dictionary<long, Watch>();

        public WatchTable(EventLoop loop, Connector connector, Action<Action> postListener)
        {
            this.loop = loop;
            this.connector = connector;
            this.postListener = postListener;
        }

        public void StartWatch(Watch watch, double timeoutMs)
        {
            watch.StartTimer = loop.Schedule(timeoutMs, () =>
            {
                string lastError = watch.LastProblem?.Detail ?? connector.LastFailure;
                FailWatch(watch, new Problem(ErrorCodes.Unavailable, $"timed out after {timeoutMs} ms; last error: {lastError}"));
            });
            watches.Add(watch);
            SendWatch(watch);
        }

        public void ResumeWatches()
        {
            watchesByRequestId.Clear();
            foreach (Watch watch in watches) SendWatch(watch);
        }

        public void FailWatches(Problem problem)
        {
            foreach (Watch watch in watches.ToList()) FailWatch(watch, problem);
        }

        /// <summary>Returns whether the watch was still active.</summary>
        public bool RemoveWatch(Watch watch)
        {
            watch.StartTimer.Cancel();
            if (watchesByRequestId.TryGetValue(watch.RequestId, out Watch sent) && sent == watch)
            {
                watchesByRequestId.Remove(watch.RequestId);
                connector.Current?.SendRequest("unwatch", new JObject { ["watch"] = watch.RequestId });
            }
            return watches.Remove(watch);
        }

        /// <summary>Takes the response to a watch request, or a later message of that watch.</summary>
        public void HandleMessage(JObject message)
        {
            if (!watchesByRequestId.TryGetValue((long)(message["watch"] ?? message["id"]), out Watch watch)) return;
            // The response for a spatial view is followed by its first value.
            if (message["spatial"] != null) return;
            if (message["changes"] != null) message = DecodeUpdate(watch, (byte[])message["changes"]);
            JToken snapshot = message["result"] ?? message["value"];
            if (message["error"] != null)
            {
                HandleError(watch, Problem.ReadError(message));
            }
            else if (message["patch"] is JArray patch)
            {
                NotifyListener(watch, () =>
                {
                    watch.ApplyPatch(patch, (long)message["version"]);
                    watch.ReportChange(patch);
                });
            }
            else if (snapshot != null)
            {
                HandleSnapshot(watch, snapshot, (long)message["version"]);
            }
        }

        private JObject DecodeUpdate(Watch watch, byte[] changes)
        {
            JObject update = watch.Decoder.DecodeUpdate(changes);
            var zoneId = (string)update["zoneId"];
            if (zoneId != null)
            {
                // The next attempt begins in the zone to which the watch has followed its entity.
                watch.Request["object"] = zoneId;
                NotifyListener(watch, () => watch.ObjectId = zoneId);
            }
            return update;
        }

        private void HandleSnapshot(Watch watch, JToken value, long version)
        {
            watch.RetryCount = 0;
            bool isFirst = !watch.Start.Task.IsCompleted;
            if (isFirst)
            {
                watch.StartTimer.Cancel();
                watch.ApplySnapshot(value, version);
                watch.Start.SetResult(watch);
            }
            NotifyListener(watch, () =>
            {
                if (isFirst || watch.ApplySnapshot(value, version)) watch.ReportChange(null);
            });
        }

        private void SendWatch(Watch watch)
        {
            if (connector.Current == null) return;
            watch.RequestId = connector.Current.SendRequest("watch", watch.Request, HandleMessage);
            watchesByRequestId[watch.RequestId] = watch;
            watch.Decoder = new EntityDecoder();
        }

        private void HandleError(Watch watch, Problem problem)
        {
            watchesByRequestId.Remove(watch.RequestId);
            watch.LastProblem = problem;
            if (connector.ReconnectIfNeeded(problem)) return;
            if (!problem.IsRetryable)
            {
                FailWatch(watch, problem);
                return;
            }
            Connection connection = connector.Current;
            loop.Schedule(backoff.ComputeDelayMs(watch.RetryCount++), () =>
            {
                if (watches.Contains(watch) && connection == connector.Current) SendWatch(watch);
            });
        }

        private void FailWatch(Watch watch, Problem problem)
        {
            if (!RemoveWatch(watch)) return;
            LeaseholdException error = problem.CreateException();
            if (!watch.Start.TrySetException(error)) NotifyListener(watch, () => watch.OnError(error));
        }

        private void NotifyListener(Watch watch, Action listener) => postListener(() =>
        {
            if (!watch.IsDisposed) listener();
        });
    }
}
