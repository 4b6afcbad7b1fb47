#include "checkpoint/recovery/replaying.hpp"

#include "checkpoint/recovery/own_items.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

/// `logged` has the spikes of the stage, from its `anchor` on.
SpikeLog replay_stage(const Context& context, Replayer& host, Past past, OwnItems* base, ItemReader& logged,
                      Step anchor) {
  SpikeLog log(context.placement, context.rank(), anchor, logged);
  LogGatherer gatherer(context.communicator, log, {past.base_step, past.step}, past.shortcuts);
  gatherer.share_only([&](SourceId source) { return host.acts_on(source, past.needed); });
  gatherer.keep_only([&](SourceId source) { return host.listens_to(source); });
  std::optional<WithoutTrains> sliced;
  past.base = base;
  if (base != nullptr && base->anchor()) past.base = &sliced.emplace(*base);
  WithoutTrains end(logged);
  past.end = &end;
  past.next_spikes = [&] { return gatherer.next(); };
  host.replay(past);
  return log;
}

/// The fresh links that lack parts, as far as this process has its own items in them.
class PartialLinks {
 public:
  PartialLinks(const Context& context, const FreshSurvey& fresh) {
    for (const Link& link : fresh.links) {
      if (fresh.parts_of(link).missing.empty()) continue;
      OwnItems& own = files_.emplace_back(context, fresh.parts_of(link));
      all_.push_back({link.id.step, link.slices, std::bind_front(&OwnItems::has_in_place, &own),
                      &items_.emplace_back(own)});
    }
  }

  std::span<const Shortcut> after(Step step) const {
    return {std::ranges::upper_bound(all_, step, {}, &Shortcut::step), all_.end()};
  }

 private:
  std::deque<OwnItems> files_;
  std::deque<WithoutTrains> items_;
  std::vector<Shortcut> all_;
};

/// Holds two links at a time: one for its slices, and the next for its spikes.
SpikeLog replay_chain(const Context& context, Replayer& host, ItemReader& brief, StepRange logged,
                      const Chain& kept, const ReplayStart& start, const LinkFiles& links) {
  if (!host.has_slices())
    throw InputError("the checkpoint is stored in slices, which this program cannot replay");
  const Step step = logged.last;
  const std::vector<Stop> stops = start.fresh.stops(kept);
  const Chain chain = chain_of(stops);
  std::vector<PartSurvey> surveys;
  surveys.reserve(stops.size());
  for (const Stop& stop : stops)
    surveys.push_back(stop.is_fresh ? start.fresh.parts_of(stop.link) : start.links.at(stop.nth));
  LinkFiles files = links;
  files.of = [&](std::size_t nth) { return stops[nth].is_fresh ? surveys[nth] : links.of(stops[nth].nth); };
  ChainItems stored(context, step, chain, surveys, files);
  const PartialLinks partial(context, start.fresh);
  std::unique_ptr<OwnItems> base = stored.open(0);
  const auto replay_up_to = [&](std::size_t nth, ItemReader& items, Step anchor) {
    Past past = chain.stage(nth - 1, step);
    past.shortcuts = partial.after(past.base_step);
    return replay_stage(context, host, std::move(past), base.get(), items, anchor);
  };
  for (std::size_t nth = 1; nth < chain.links.size(); ++nth) {
    std::unique_ptr<OwnItems> next = stored.open(nth);
    replay_up_to(nth, *next, next->anchor().value());
    base = std::move(next);
  }
  return replay_up_to(chain.links.size(), brief, logged.after);
}

/// `brief` has the spikes of the `logged` steps.
SpikeLog replay_items(const Context& context, Replayer& host, ItemReader& brief, StepRange logged,
                      const Chain& chain, const ReplayStart& start, const LinkFiles& links) {
  host.begin_replay(logged.last, brief);
  if (!chain.empty()) return replay_chain(context, host, brief, logged, chain, start, links);
  std::optional<OwnItems> base;
  if (start.id) base.emplace(context, start.step(), start.parts, "base");
  return replay_stage(context, host, {logged.last, start.step(), nullptr, {}}, base ? &*base : nullptr, brief,
                      logged.after);
}

}  // namespace

SpikeLog replay_log(const Context& context, Replayer& host, PartReader& brief, const Chain& chain,
                    const ReplayStart& start, const LinkFiles& links) {
  return replay_items(context, host, brief, {brief.anchor().value(), brief.header().checkpoint.step}, chain,
                      start, links);
}

CheckpointId make_checkpoint_whole(const Context& context, Replayer& host, Step step, const PartSurvey& parts,
                                   const ReplayStart& start) {
  OwnItems brief(context, step, parts, "brief");
  replay_items(context, host, brief, {brief.anchor().value(), step}, parts.chain, start,
               {[&](std::size_t nth) { return start.links[nth]; }});
  std::unique_ptr<PartWriter> whole = begin_part(context, step);
  WithoutTrains items(brief);
  host.make_whole(items, *whole);
  return store_part(context, std::move(whole), {step, step}, {}, brief.counts()).value();
}

}  // namespace spikemux::checkpoint
