using System.Collections.Generic;
using System.Linq;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Sends each unfinished call, always with the same ID, until it has a final outcome.</summary>
    internal sealed class CallTable
    {
        private readonly EventLoop loop;
        private readonly Connector connector;
        private readonly Backoff backoff = new Backoff();
        private readonly ServerClock serverClock;
        private readonly UnresolvedCalls unresolvedCalls = new UnresolvedCalls();

        /// <summary>In submission order, which is also the order of resending.</summary>
        private readonly SortedDictionary<long, PendingCall> calls = new SortedDictionary<long, PendingCall>();

        private long nextSequenceNumber;

        /// <summary>The subject of the token that was accepted last.</summary>
        private string subject;

        public CallTable(EventLoop loop, Connector connector, ServerClock serverClock)
        {
            this.loop = loop;
            this.connector = connector;
            this.serverClock = serverClock;
        }

        public void StartCall(PendingCall call, double timeoutMs)
        {
            call.SequenceNumber = nextSequenceNumber++;
            call.TimeoutTimer = loop.Schedule(timeoutMs, () =>
            {
                Problem last = call.LastProblem ?? new Problem(ErrorCodes.Unavailable, connector.LastFailure);
                AbandonCall(call, new Problem(last.Code, $"timed out after {timeoutMs} ms; last error: {last.Detail}"));
            });
            call.IsPossiblyExecuted = unresolvedCalls.Contains(call);
            calls.Add(call.SequenceNumber, call);
            SendCall(call);
        }

        public void SuspendCalls()
        {
            foreach (PendingCall call in calls.Values)
            {
                call.IsPossiblyExecuted |= call.IsInFlight;
                call.IsInFlight = false;
            }
        }

        public void ResumeCalls(string newSubject, long serverTimeMs)
        {
            serverClock.Synchronize(serverTimeMs);
            foreach (PendingCall call in calls.Values.ToList())
            {
                // A call ID is scoped to its caller, so a retry under another subject would run a second time.
                if (newSubject != subject && call.IsPossiblyExecuted)
                {
                    string detail = $"the token's subject changed from {subject} to {newSubject}";
                    FailCall(call, new Problem(ErrorCodes.OutcomeUnknown, detail));
                }
                else
                {
                    SendCall(call);
                }
            }
            subject = newSubject;
        }

        public void AbandonCalls(Problem problem)
        {
            foreach (PendingCall call in calls.Values.ToList()) AbandonCall(call, problem);
        }

        private void SendCall(PendingCall call)
        {
            if (connector.Current == null || call.IsInFlight || call.Outcome.Task.IsCompleted) return;
            if (!serverClock.IsSynchronized)
            {
                connector.ReplaceConnection("the local clock has stopped or was set");
                return;
            }
            JObject request = call.StartAttempt(serverClock.NowMs);
            connector.Current.SendRequest("call", request, response => HandleResponse(call, response));
        }

        private void HandleResponse(PendingCall call, JObject response)
        {
            // After a timeout, the outcome stays unknown to the application.
            if (call.Outcome.Task.IsCompleted) return;
            call.IsInFlight = false;
            Problem problem = Problem.ReadError(response);
            if (problem == null)
            {
                call.Outcome.TrySetResult(new CallResult(response["result"], (long)response["version"]));
                RemoveCall(call, isOutcomeUnknown: false);
                return;
            }
            call.LastProblem = problem;
            call.IsPossiblyExecuted |= problem.Code == ErrorCodes.OutcomeUnknown;
            if (connector.ReconnectIfNeeded(problem)) return;
            if (problem.IsRetryable)
            {
                loop.Schedule(backoff.ComputeDelayMs(call.RetryCount++), () => SendCall(call));
            }
            else if (problem.Code == ErrorCodes.CallIdExpired && call.TryDiscardCallId())
            {
                // The next connection reads the server's time again.
                connector.ReplaceConnection(problem.Detail);
            }
            else if (problem.IsFinalOutcome)
            {
                FailCall(call, problem);
            }
            else
            {
                AbandonCall(call, problem);
            }
        }

        /// <summary>Fails with <paramref name="problem"/>, unless that would wrongly deny an execution.</summary>
        private void AbandonCall(PendingCall call, Problem problem)
        {
            bool isUnknown = call.IsInFlight || call.IsPossiblyExecuted || (call.IsSuppliedId && problem.IsRetryable);
            FailCall(call, isUnknown ? new Problem(ErrorCodes.OutcomeUnknown, problem.Detail) : problem);
        }

        private void FailCall(PendingCall call, Problem problem)
        {
            call.Outcome.TrySetException(problem.CreateException(call.CallId, call.IsSuppliedId));
            RemoveCall(call, problem.Code == ErrorCodes.OutcomeUnknown);
        }

        private void RemoveCall(PendingCall call, bool isOutcomeUnknown)
        {
            unresolvedCalls.RecordOutcome(call, isOutcomeUnknown);
            call.TimeoutTimer.Cancel();
            calls.Remove(call.SequenceNumber);
        }
    }
}
