package dev.leasehold.object.exchange;

/** The optional functions of an object type that exchanges call. */
public enum Hook {
  CAN_GIVE("canGive"),
  CAN_RECEIVE("canReceive"),
  ON_GIVEN("onGiven"),
  ON_RECEIVED("onReceived");

  private final String scriptName;

  Hook(String scriptName) {
    this.scriptName = scriptName;
  }

  public String getScriptName() {
    return scriptName;
  }
}
