package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.LoadedRelease;
import dev.leasehold.script.StepResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a failed turn runs again, and with which inputs. */
class RerunTest {
  private static final LoadedRelease RELEASE =
      TestObject.compile(TestObject.readResource("reruns.js"));

  private final TestObject object = new TestObject(RELEASE, ReloadMode.FROM_DELTAS);

  private StepResult runMethod(String method, boolean shouldWait) {
    return object.run(HandlerKind.METHOD, method, "{'shouldWait':" + shouldWait + "}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesAssignmentOfState(boolean shouldWait) {
    assertThat(runMethod("assignState", shouldWait).failure().reason()).isEqualTo("no");
    assertThat(object.getState()).isEqualTo("{'count':0}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsRandomValuesAndTime(boolean shouldWait) {
    String firstInputs = runMethod("refuseWithInputs", shouldWait).failure().reason();
    assertThat(object.getState()).isEqualTo("{'count':0,'inputs':'" + firstInputs + "'}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesNoBranchRandomValuesOfFailedOne(boolean shouldWait) {
    int count = Integer.parseInt(TestObject.getResult(runMethod("failRandomBranches", shouldWait)));
    assertThat(count).isBetween(6, 18);
    assertThat(object.getState()).isEqualTo("{'count':" + count + "}");
  }

  @Test
  void refusesAfterReadingManyContainers() {
    object.call("addMembers");
    assertThat(runMethod("readMembersAndRefuse", true).failure().reason()).isEqualTo("no");
    assertThat(object.getState()).isEqualTo("{'count':0,'members':[]}");
  }

  @Test
  void endsHandlerAfterTooManyReruns() {
    assertThat(object.callExpectingFailure("failManyBranches")).contains("100 reruns");
    assertThat(object.getState()).isEqualTo("{'count':0}");
  }
}
