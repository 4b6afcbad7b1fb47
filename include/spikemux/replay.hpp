// Checkpoints that leave out what follows from the spikes, such as learned weights.
//
// A *whole* checkpoint has the items of Simulation::save(). A *brief* one has none of the replayable state,
// but some *slices* of that may be stored beside it. It holds a log of every source's spikes since any of
// that state was last stored, or since step 0. *Fresh* slices lie on each process's own disk alone: they
// shorten a replay, and nothing is lost with them.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

class ItemReader;
class ItemWriter;

/// A set of the 64 slices into which an application cuts its replayable state, with one bit for each. The cut
/// is the same on every layout, and gives a process about the same amount of each slice.
using Slices = std::uint64_t;
inline constexpr int slice_count = 64;
inline constexpr Slices all_slices = ~Slices{0};

/// So many bytes of a brief checkpoint's items and slices wait in memory, and are written while the run goes
/// on. A few would not hold it up.
inline std::uint64_t held_item_bytes(std::uint64_t replayable_bytes) {
  return replayable_bytes < 400'000'000 ? 0 : replayable_bytes / 6;
}

/// A result of Past::next_spikes() has up to so many bytes for the average source, or about a dozen spikes.
/// Fewer would not repay a pass over the application's state, and more would push what it knows of its own
/// sources out of the cache.
inline constexpr std::uint64_t train_bytes_at_once = 24;

/// The sources' spikes of some steps, in about 2 bytes a spike, and 9 for each source near one that has any.
class SpikeTrains {
 public:
  SpikeTrains(Interval steps, std::uint64_t sources) : steps_(steps), pages_(sources / page_size + 1) {}

  Interval steps() const { return steps_; }
  /// Replaces `steps` by those of the source's spikes, which ascend. From any worker at the same time.
  void read(SourceId source, std::vector<Step>& steps) const { read(source, steps_, steps); }
  /// The same for those `within` some of the steps. Its time does not depend on how many lie outside.
  void read(SourceId source, Interval within, std::vector<Step>& steps) const;
  bool has_any(SourceId source) const { return find(source) != nullptr; }

  /// For the library. `list` has one array for each of some sources, of varints that add up to its steps from
  /// steps().first - 1 on.
  void add(Bytes list, const std::function<SourceId(std::uint32_t nth)>& source_of);

 private:
  static constexpr std::size_t page_size = 64;
  using Page = std::array<const std::byte*, page_size>;

  /// A place in a long train, from which it can be read.
  struct Bookmark {
    Step step_before = 0;
    std::uint32_t offset = 0;
  };

  /// Where the source's array begins. Null if it has no spike.
  const std::byte* find(SourceId source) const {
    const Page* page = pages_.at(source / page_size).get();
    return page == nullptr ? nullptr : (*page)[source % page_size];
  }
  void add_bookmarks(SourceId source, ByteView train);

  Interval steps_;
  std::vector<Bytes> lists_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::unordered_map<SourceId, std::vector<Bookmark>> bookmarks_;
};

/// Fresh slices that only some sources have, as after a machine is lost. Their state in those slices need not
/// be brought forward to `step`, since it can be loaded there.
struct Shortcut {
  Step step = 0;
  Slices slices = 0;
  std::function<bool(SourceId)> has;  ///< For this process's sources, from any worker.
  ItemReader* items = nullptr;        ///< Those of Replayer::save_slices().
};

/// What gives the replayable state of `step`. Slices that were stored at different steps are replayed in
/// *stages*, each from one of those steps to the next. Otherwise there is one stage. A stage may have no
/// steps.
struct Past {
  Step step = 0;  ///< In the last stage, the checkpoint's.
  Step base_step = 0;
  ItemReader* base = nullptr;  ///< The items of `base_step`. Null if that is 0.
  /// The spikes after `base_step`, some steps at a time, and null after `step`. Each result is valid until
  /// the next call. In a run it is collective.
  std::function<const SpikeTrains*()> next_spikes;
  Slices stored = all_slices;  ///< Those that `base` has. The others are as the stage before has left them.
  Slices needed = all_slices;  ///< Those to bring forward. A later stage has the others stored.
  /// The items that were stored at `step` with its spikes: brief ones, or some slices. They have what
  /// Replayer::keep_since() asked for.
  ItemReader* end = nullptr;
  const Past* next = nullptr;  ///< Only outside a run: the following stage.
  /// Only in a LiveMove, which has one stage. The sources for which it holds need no replay: `base` has their
  /// items without slices, and `present` their whole ones of `step`, unless the application has kept those
  /// itself.
  std::function<bool(SourceId)> has_stayed = {};
  ItemReader* present = nullptr;
  /// All that come after `base_step`, oldest first. A result of next_spikes() ends at each one's step.
  /// Ignoring them gives the same state.
  std::span<const Shortcut> shortcuts = {};
  /// Only in a run, and collective: reads and gathers the spikes that follow the last result of
  /// next_spikes(), even if they are the next stage's. So one thread can wait for disks and links while the
  /// others replay. It need not be called. Afterwards `base` is gone, and Replayer::listens_to() must hold
  /// for that stage too.
  std::function<void()> look_ahead = {};
};

/// What an application adds to its Simulation if much of its state is an exact function of an earlier state
/// and of all sources' spikes since. All calls come from the thread that called run().
class Replayer {
 public:
  virtual ~Replayer() = default;
  /// Roughly the size of this process's replayable state.
  virtual std::uint64_t replayable_bytes() const = 0;
  /// After each advance(): all of this process's spikes in it, recorded or not, and each source's in step
  /// order.
  virtual std::span<const Spike> fired() const = 0;
  /// A replay may start as early as this step. If it needs more than the spikes since, keep that in the items
  /// of save_brief() and save_slices(), and find it in Past::end. This comes before each of those two, and
  /// before each advance() that may have to be replayed.
  virtual void keep_since(Step /*step*/) {}
  /// Until the next load or reset, one may also start at this step, whatever keep_since() says later.
  virtual void keep_also_since(Step /*step*/) {}

  /// For an application that is changed from outside, and alike on all processes: whether a replay would
  /// still lead from the last reset, load or Simulation::save() to the present state. If not, the next
  /// checkpoint is whole, and no later one builds on anything before it. Until then, only a reset or a load
  /// may make it true again. It must be false once sources were added.
  virtual bool can_replay() const { return true; }

  /// Collective: as Simulation::save(), without the replayable state.
  virtual void save_brief(ItemWriter& items) = 0;
  /// Collective, before the first stage, with the step and the totals of the brief checkpoint.
  virtual void begin_replay(Step /*step*/, const ItemReader& /*totals*/) {}
  /// Collective, for each stage in turn: computes the replayable state of `past.step`. Up to a branch's first
  /// step, the spikes count with the origin's parameters. One of the next two follows the last stage.
  virtual void replay(const Past& past) = 0;
  /// Collective: as Simulation::load(), and keeps what replay() has computed.
  virtual void load_brief(Step step, ItemReader& items) = 0;
  /// Collective: gives the items that Simulation::save() would have given in place of `brief`.
  virtual void make_whole(ItemReader& brief, ItemWriter& whole) = 0;

  /// Roughly how long it would take to replay all that this process has ever advanced. Without it, a replay
  /// is taken to be as slow as the simulation.
  virtual std::optional<Duration> replay_time() const { return {}; }

  /// Alike on all processes. Without slices, a run keeps its replay short with whole checkpoints.
  virtual bool has_slices() const { return false; }
  /// Alike on all processes. If it uses Past::shortcuts, slices need to be sent less often.
  virtual bool takes_shortcuts() const { return false; }
  /// Whether other processes need that own source's spikes, in a stage that brings these slices forward.
  /// Otherwise Past::next_spikes() has them only here.
  virtual bool acts_on(SourceId /*source*/, Slices /*needed*/) const { return true; }
  /// During replay(): whether this process needs the spikes of that source, which may be any. Otherwise
  /// Past::next_spikes() leaves them out.
  virtual bool listens_to(SourceId /*source*/) const { return true; }
  /// Roughly the size of each slice on this process, if they may differ much. It is asked once in an epoch.
  virtual std::vector<std::uint64_t> slice_bytes() { return {}; }
  /// One item for each source, with these slices and whatever else replay() needs. Only that gets them.
  virtual void save_slices(Slices /*slices*/, ItemWriter& /*items*/) {}
};

}  // namespace spikemux
