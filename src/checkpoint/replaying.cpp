#include "checkpoint/replaying.hpp"

#include <fmt/format.h>

#include "checkpoint/commit.hpp"
#include "checkpoint/rewrite.hpp"

namespace spikemux::checkpoint {
namespace {

/// This process's items of some stored parts. Unless those are at hand, they pass through a file that never
/// gets its name.
class OwnItems {
 public:
  /// Collective. Two that live at one time need different purposes.
  OwnItems(const Context& context, Step step, const PartSurvey& parts, std::string_view purpose) {
    if (parts.at_hand) {
      reader_.emplace(context.disk, parts.supplied.at(0));
      return;
    }
    const Path folder = context.folder_of(context.id_at(step), StateKind::base);
    context.disk.make_folder(folder);
    PartWriter& part = scratch_.emplace(context.disk, folder / fmt::format("{}{}", purpose, context.rank()),
                                        context.placement, context.rank(), parts.anchor);
    part.seal(header_of(context, {step, step}), context.run(),
              gather_own_items(context, parts.supplied, part), {});
    reader_.emplace(context.disk, part.output().unfinished_path());
  }

  PartReader& reader() { return *reader_; }

 private:
  std::optional<PartWriter> scratch_;
  std::optional<PartReader> reader_;
};

}  // namespace

SpikeLog replay_log(const Context& context, Replayer& host, PartReader& brief, const ReplayStart& start) {
  const Step step = brief.header().checkpoint.step;
  SpikeLog log(context.placement, context.rank(), brief.anchor().value(), brief);
  std::optional<OwnItems> base;
  if (start.id) base.emplace(context, start.step(), start.parts, "base");
  LogGatherer gatherer(context, log, {start.step(), step});
  host.replay({step, start.step(), base ? &base->reader() : nullptr, [&] { return gatherer.next(); }});
  return log;
}

CheckpointId make_checkpoint_whole(const Context& context, Replayer& host, Step step, const PartSurvey& parts,
                                   const ReplayStart& start) {
  OwnItems brief(context, step, parts, "brief");
  replay_log(context, host, brief.reader(), start);
  std::unique_ptr<PartWriter> whole = begin_part(context, step);
  WithoutTrains items(brief.reader());
  host.make_whole(items, *whole);
  return store_part(context, std::move(whole), {step, step}, {}, brief.reader().counts()).value();
}

}  // namespace spikemux::checkpoint
