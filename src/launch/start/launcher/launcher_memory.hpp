// What a launcher's children leave for it and for their successors, in shared memory. A child that is killed
// in the middle of a call leaves the earlier value.
#pragma once

#include <array>
#include <atomic>

#include "launch/agreement/generation.hpp"
#include "launch/folder/checks/machine_note.hpp"
#include "launch/system/shared_array.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

class LauncherMemory final : public MachineMemory {
 public:
  explicit LauncherMemory(Machine machine_count) : machine_count_(machine_count) {}

  /// So that the saves outlast the launcher. Call it before any child is started.
  void note_saves_in(MachineNote note) { machine_note_ = std::move(note); }

  void note(Save save) override {
    // An epoch's first save comes before its marks, and only repeats the step that it goes on from.
    const bool is_further = last_noted().epoch == save.epoch;
    save_.front().change([&](Save& next) { next = save; });
    if (machine_note_ && is_further) machine_note_->write_save(save.step);
  }
  Save last_noted() override { return save_.front().value(); }
  void note_claims(const Claims& claims) override {
    claims_.front().change([&](Claims& next) { next = claims; });
  }
  Claims claims() override { return claims_.front().value(); }

  void note_meeting(std::uint64_t id) { meetings_.front().joined = id; }
  /// Only now have all machines noted the meeting.
  void note_start() { meetings_.front().started = meetings_.front().joined.load(); }
  /// See RankHealth.
  std::uint64_t meeting() const { return meetings_.front().started; }

  void keep(const History& history) {
    Bytes bytes;
    ByteWriter writer(bytes);
    put_history(writer, history);
    if (bytes.size() > sizeof(Encoded)) throw Fault("too many attempts to evict a machine have failed");
    history_.front().change([&](Encoded& next) { std::ranges::copy(bytes, next.begin()); });
  }
  History history() const {
    ByteReader reader(history_.front().value());
    return get_history(reader, machine_count_);
  }

 private:
  template <class Value>
  struct Alternating {
    std::array<Value, 2> values;
    std::atomic<unsigned> current;

    const Value& value() const { return values[current]; }
    template <class Write>
    void change(Write write) {
      write(values[current ^ 1]);
      current ^= 1;
    }
  };
  struct Meetings {
    std::atomic<std::uint64_t> joined, started;
  };
  using Encoded = std::array<std::byte, 64 << 10>;

  Machine machine_count_;
  std::optional<MachineNote> machine_note_;
  SharedArray<Alternating<Save>> save_{1};
  SharedArray<Alternating<Claims>> claims_{1};
  SharedArray<Alternating<Encoded>> history_{1};
  SharedArray<Meetings> meetings_{1};
};

}  // namespace spikemux::launch
