// What the chief and the members say to each other. Each message has all of its sender's state, so any may be
// lost. They travel like a run's, signed with its secret.
#pragma once

#include <utility>

#include "launch/agreement/generation.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/start/session/request.hpp"

namespace spikemux::launch {

inline constexpr int has_not_ended = -1;

/// The chief's answer to every report.
struct CrewOrder {
  std::uint64_t script = 0;  ///< Random.
  std::uint64_t number = 0;  ///< Raised whenever the members must answer anew.
  MachineSet machines;       ///< Those of the run, with its spares.
  std::uint64_t run = 0;     ///< The id of the one to take part in, or 0 between two.
  std::string folder = {};   ///< The name of that run's, or between two of the next one's.
  bool keeps_runs = false;
  int exit_status = has_not_ended;      ///< The script's.
  std::vector<std::string> files = {};  ///< Lines of RecordersFiles, to look up ...
  bool adds_files = false;              ///< ... or to add.

  Bytes encode() const;
  static CrewOrder from(ByteView message, Machine machine_count);
};

/// The one that a member has in the folder of the next run.
struct HeldRun {
  std::uint64_t id = 0;
  Digest model = 0;
  Epoch epoch = 0;          ///< The last in which that disk has taken part.
  std::uint64_t saved = 0;  ///< A step. A backup may be from the middle of that epoch.
};

struct CrewReport {
  std::uint64_t member = 0;  ///< Random.
  std::uint64_t script = 0;  ///< This and `number` are of the last order that it has got.
  std::uint64_t number = 0;
  bool has_launcher = false;
  bool is_leaving = false;
  bool waits_outside = false;       ///< It has had orders, and none of them had its machine.
  int exit_status = has_not_ended;  ///< Of its launcher for that order's run.
  std::string last_words = {};
  HeldRun held = {};
  std::vector<std::uint32_t> known_files = {};  ///< By their positions in that order.

  Bytes encode() const;
  static CrewReport from(ByteView message);
};

/// It listens on the machine's port in --hosts, and the runs on those that follow. Like a launcher, it
/// calls each caller back, so that a place belongs to whoever answers at its address.
class CrewLink final : private Receiver {
 public:
  struct Message {
    Machine from;
    Bytes bytes;
  };

  explicit CrewLink(const Request& request);

  const MachineList& list() const { return list_; }
  std::string name(const MachineSet& machines) const;
  /// For how long it has listened. A pause of this process does not count.
  Duration clock() const { return clock_; }
  /// Whether a peer has answered, since the last call, that another process has this one's place.
  bool take_displacement() { return std::exchange(is_displaced_, false); }

  void send(Machine to, const Bytes& message);
  /// Waits for messages, but not beyond `limit`.
  std::vector<Message> receive(Duration limit);

 private:
  void on_message(Rank from, ByteView message) override;
  void on_link(Rank /*peer*/) override {}

  MachineList list_;
  std::unique_ptr<Transport> transport_;
  std::vector<Message> inbox_;
  TimePoint looked_ = std::chrono::steady_clock::now();
  Duration clock_{};
  bool is_displaced_ = false;
};

}  // namespace spikemux::launch
