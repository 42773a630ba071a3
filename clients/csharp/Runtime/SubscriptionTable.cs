using System;
using System.Collections.Generic;
using System.Linq;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Delivers events, and resumes each subscription after its last event.</summary>
    internal sealed class SubscriptionTable
    {
        private readonly EventLoop loop;
        private readonly Connector connector;
        private readonly Action<Action> postListener;
        private readonly Backoff backoff = new Backoff();
        private readonly Dictionary<string, Subscription> subscriptions = new Dictionary<string, Subscription>();

        public SubscriptionTable(EventLoop loop, Connector connector, Action<Action> postListener)
        {
            this.loop = loop;
            this.connector = connector;
            this.postListener = postListener;
        }

        public void StartSubscription(Subscription subscription, double timeoutMs)
        {
            if (subscriptions.ContainsKey(subscription.ObjectId))
            {
                subscription.Start.SetException(
                    new InvalidOperationException($"already subscribed to {subscription.ObjectId}"));
                return;
            }
            subscription.StartTimer = loop.Schedule(timeoutMs, () =>
            {
                string detail = $"timed out after {timeoutMs} ms; last error: {connector.LastFailure}";
                FailSubscription(subscription, new Problem(ErrorCodes.Unavailable, detail));
            });
            subscriptions.Add(subscription.ObjectId, subscription);
            SendSubscription(subscription);
        }

        public void ResumeSubscriptions()
        {
            foreach (Subscription subscription in subscriptions.Values) SendSubscription(subscription);
        }

        public void FailSubscriptions(Problem problem)
        {
            foreach (Subscription subscription in subscriptions.Values.ToList()) FailSubscription(subscription, problem);
        }

        /// <summary>Returns whether the subscription was still active.</summary>
        public bool RemoveSubscription(Subscription subscription)
        {
            if (!IsActive(subscription)) return false;
            subscription.StartTimer.Cancel();
            connector.Current?.SendRequest("unsubscribe", new JObject { ["object"] = subscription.ObjectId });
            return subscriptions.Remove(subscription.ObjectId);
        }

        public void HandleNotification(JObject message)
        {
            if (!subscriptions.TryGetValue((string)message["object"] ?? "", out Subscription subscription)) return;
            // Until the start is confirmed, notifications belong to an earlier subscription to the object.
            if (!subscription.Start.Task.IsCompleted) return;
            if (message["event"] != null)
            {
                var objectEvent = new ObjectEvent((long)message["eventId"], (string)message["event"], message["data"]);
                subscription.After = objectEvent.EventId;
                NotifyListener(subscription, () => subscription.OnEvent(objectEvent));
            }
            else if (message["after"] != null)
            {
                subscription.After = (long)message["after"];
            }
            else if (message["gap"] != null)
            {
                long firstEventId = (long)message["gap"]["from"];
                long lastEventId = (long)message["gap"]["to"];
                subscription.After = lastEventId;
                NotifyListener(subscription, () => subscription.OnGap(firstEventId, lastEventId));
            }
            else if (message["error"] != null)
            {
                HandleError(subscription, Problem.ReadError(message));
            }
        }

        private bool IsActive(Subscription subscription)
        {
            return subscriptions.TryGetValue(subscription.ObjectId, out Subscription active) && active == subscription;
        }

        private void SendSubscription(Subscription subscription)
        {
            var request = new JObject { ["object"] = subscription.ObjectId };
            if (subscription.After.HasValue) request["after"] = subscription.After.Value;
            connector.Current?.SendRequest("subscribe", request, response =>
            {
                Problem problem = Problem.ReadError(response);
                if (problem != null)
                {
                    HandleError(subscription, problem);
                    return;
                }
                subscription.RetryCount = 0;
                subscription.After = (long)response["result"]["after"];
                subscription.StartTimer.Cancel();
                subscription.Start.TrySetResult(subscription);
            });
        }

        private void HandleError(Subscription subscription, Problem problem)
        {
            if (connector.ReconnectIfNeeded(problem)) return;
            if (!problem.IsRetryable)
            {
                FailSubscription(subscription, problem);
                return;
            }
            Connection connection = connector.Current;
            loop.Schedule(backoff.ComputeDelayMs(subscription.RetryCount++), () =>
            {
                if (IsActive(subscription) && connection == connector.Current) SendSubscription(subscription);
            });
        }

        private void FailSubscription(Subscription subscription, Problem problem)
        {
            if (!RemoveSubscription(subscription)) return;
            LeaseholdException error = problem.CreateException();
            if (!subscription.Start.TrySetException(error)) NotifyListener(subscription, () => subscription.OnError(error));
        }

        private void NotifyListener(Subscription subscription, Action listener) => postListener(() =>
        {
            if (!subscription.IsDisposed) listener();
        });
    }
}
