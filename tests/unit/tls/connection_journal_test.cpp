#include "tls/connection_journal.h"

#include <gmock/gmock.h>

#include "simulator/simulated_disk.h"

namespace callcap {
namespace {

class ConnectionJournalTest : public testing::Test {
 protected:
  // Appends the state of `second`, and waits until the disk has stored or refused it.
  void append_state(int second) {
    const Timestamp time = kDay + second * kSecond;
    const std::string position = std::to_string(second);
    journal.append_state(position, time, journal.needs_snapshot(time), as_bytes(position));
    journal.wait_for_writes();
  }
  Timestamp load_last_second() { return (ConnectionJournal(disk).load_states("").time - kDay) / kSecond; }

  SimulatedDisk disk{1};
  ConnectionJournal journal{disk};
};

TEST_F(ConnectionJournalTest, ContinuesAfterAFailedWrite) {
  append_state(1);
  disk.set_error(absl::ResourceExhaustedError("the disk is full"));
  append_state(2);
  disk.set_error(absl::OkStatus());
  for (const int second : {3, 4, 5}) append_state(second);
  EXPECT_EQ(load_last_second(), 5);
}

TEST_F(ConnectionJournalTest, FailedSnapshotsKeepThePreviousFile) {
  append_state(1);
  disk.set_capacity(0);
  for (const int second : {2, 3, 4, 5}) append_state(second);
  EXPECT_EQ(load_last_second(), 1);
}

}  // namespace
}  // namespace callcap
