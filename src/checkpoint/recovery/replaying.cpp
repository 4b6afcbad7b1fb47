#include "checkpoint/recovery/replaying.hpp"

#include <fmt/format.h>

#include "checkpoint/recovery/rewrite.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

struct NoItems final : ItemWriter {
  void add(SourceId id, ByteView /*item*/) override {
    throw FormatError(fmt::format("two parts of a checkpoint hold source {}", id));
  }
};

/// This process's items of some stored parts. Unless those are at hand, they pass through a file that never
/// gets its name.
class OwnItems {
 public:
  /// Collective. Any two of one recovery differ in their purpose or in `nth`.
  OwnItems(const Context& context, Step step, const PartSurvey& parts, std::string_view purpose,
           std::size_t nth = 0) {
    std::vector<Path> sent = parts.supplied;
    if (parts.own) {
      std::erase(sent, *parts.own);
      NoItems none;
      counts_ = gather_own_items(context, sent, none);
      counts_.add(reader_.emplace(context.disk, *parts.own).counts());
      return;
    }
    const Path folder = context.folder_of(context.id_at(step), StateKind::base);
    const std::size_t number = nth * context.communicator.size() + context.rank();
    context.disk.make_folder(folder);
    PartWriter& scratch = scratch_.emplace(context.disk, folder / fmt::format("{}{}", purpose, number),
                                           context.placement, context.rank(), parts.anchor);
    counts_ = gather_own_items(context, sent, scratch);
    scratch.seal(header_of(context, {step, step}), context.run(), {}, {});
    reader_.emplace(context.disk, scratch.output().unfinished_path());
  }

  PartReader& reader() { return *reader_; }
  /// Over all processes, they add up to those of the parts.
  const Counts& counts() const { return counts_; }

 private:
  std::optional<PartWriter> scratch_;
  std::optional<PartReader> reader_;
  Counts counts_;
};

/// `logged` has the spikes of the stage.
SpikeLog replay_stage(const Context& context, Replayer& host, Past past, PartReader* base,
                      PartReader& logged) {
  SpikeLog log(context.placement, context.rank(), logged.anchor().value(), logged);
  LogGatherer gatherer(context, log, {past.base_step, past.step});
  std::optional<WithoutTrains> sliced;
  past.base = base;
  if (base != nullptr && base->anchor()) past.base = &sliced.emplace(*base);
  WithoutTrains end(logged);
  past.end = &end;
  past.next_spikes = [&] { return gatherer.next(); };
  host.replay(past);
  return log;
}

/// Holds two links at a time: one for its slices, and the next for its spikes.
SpikeLog replay_chain(const Context& context, Replayer& host, PartReader& brief, const Chain& chain,
                      const LinkFiles& links) {
  if (!host.has_slices())
    throw InputError("the checkpoint is stored in slices, which this program cannot replay");
  const Step step = brief.header().checkpoint.step;
  const auto open = [&](std::size_t nth) {
    if (chain.links[nth].id.step == 0) return std::unique_ptr<OwnItems>();
    return std::make_unique<OwnItems>(context, step, links(nth), "base", nth);
  };
  std::unique_ptr<OwnItems> base = open(0);
  const auto replay_up_to = [&](std::size_t nth, PartReader& logged) {
    return replay_stage(context, host, chain.stage(nth - 1, step), base ? &base->reader() : nullptr, logged);
  };
  for (std::size_t nth = 1; nth < chain.links.size(); ++nth) {
    std::unique_ptr<OwnItems> next = open(nth);
    replay_up_to(nth, next->reader());
    base = std::move(next);
  }
  return replay_up_to(chain.links.size(), brief);
}

}  // namespace

SpikeLog replay_log(const Context& context, Replayer& host, PartReader& brief, const Chain& chain,
                    const ReplayStart& start, const LinkFiles& links) {
  if (!chain.empty()) return replay_chain(context, host, brief, chain, links);
  const Step step = brief.header().checkpoint.step;
  std::optional<OwnItems> base;
  if (start.id) base.emplace(context, start.step(), start.parts, "base");
  return replay_stage(context, host, {step, start.step(), nullptr, {}}, base ? &base->reader() : nullptr,
                      brief);
}

CheckpointId make_checkpoint_whole(const Context& context, Replayer& host, Step step, const PartSurvey& parts,
                                   const ReplayStart& start) {
  OwnItems brief(context, step, parts, "brief");
  replay_log(context, host, brief.reader(), parts.chain, start,
             [&](std::size_t nth) { return start.links[nth]; });
  std::unique_ptr<PartWriter> whole = begin_part(context, step);
  WithoutTrains items(brief.reader());
  host.make_whole(items, *whole);
  return store_part(context, std::move(whole), {step, step}, {}, brief.counts()).value();
}

}  // namespace spikemux::checkpoint
