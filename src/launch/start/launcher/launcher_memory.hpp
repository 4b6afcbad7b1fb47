// What a launcher's children leave for it and for their successors, in shared memory. A child that is killed
// in the middle of a call leaves the earlier value.
#pragma once

#include <array>
#include <atomic>

#include "launch/agreement/generation.hpp"
#include "launch/system/shared_array.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

class LauncherMemory final : public MachineMemory {
 public:
  explicit LauncherMemory(Machine machine_count) : machine_count_(machine_count) {}

  void note_claims(const Claims& claims) override {
    claims_.front().change([&](Claims& next) { next = claims; });
  }
  Claims claims() override { return claims_.front().value(); }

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
  using Encoded = std::array<std::byte, 64 << 10>;

  Machine machine_count_;
  SharedArray<Alternating<Claims>> claims_{1};
  SharedArray<Alternating<Encoded>> history_{1};
};

}  // namespace spikemux::launch
