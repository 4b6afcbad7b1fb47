#include "checkpoint/recovery/replaying.hpp"

#include <utility>

#include "checkpoint/recovery/cache_warming.hpp"
#include "checkpoint/recovery/own_items.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

/// One stage's spikes, which can be gathered while the stage before it is replayed.
class Stage {
 public:
  /// Collective. `logged` has them, from its `anchor` on. It keeps that and the host.
  Stage(const Context& context, Replayer& host, Past past, ItemReader& logged, Step anchor)
      : host_(host),
        past_(std::move(past)),
        end_(logged),
        log_(context.placement, context.rank(), anchor, logged),
        gatherer_(context.communicator, log_, {past_.base_step, past_.step}, past_.shortcuts) {
    gatherer_.share_only([&](SourceId source) { return host.acts_on(source, past_.needed); });
    gatherer_.keep_only([&host](SourceId source) { return host.listens_to(source); });
  }

  /// Collective, during the stage before.
  void look_ahead() { gatherer_.look_ahead(); }

  /// Collective, and only once. `look_beyond` is called if the host looks ahead from the last spikes.
  SpikeLog replay(OwnItems* base, const std::function<void()>& look_beyond = {}) {
    std::optional<WithoutTrains> sliced;
    past_.base = base;
    if (base != nullptr && base->anchor()) past_.base = &sliced.emplace(*base);
    past_.end = &end_;
    past_.next_spikes = [&] { return gatherer_.next(); };
    past_.look_ahead = [&] {
      if (!gatherer_.look_ahead() && look_beyond) look_beyond();
    };
    host_.replay(past_);
    return std::move(log_);
  }

 private:
  Replayer& host_;
  Past past_;
  WithoutTrains end_;
  SpikeLog log_;
  LogGatherer gatherer_;
};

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
  std::vector<std::vector<Path>> uncached(held_item_bytes(host.replayable_bytes()) > 0 ? stops.size() : 0);
  for (std::size_t nth = 0; nth < uncached.size(); ++nth) {
    if (stops[nth].is_fresh) uncached[nth] = surveys[nth].supplied;
  }
  CacheWarming warming(context.communicator.scheduler(), context.disk, std::move(uncached));
  warming.reach(0);
  std::unique_ptr<OwnItems> base = stored.open(0);
  std::unique_ptr<OwnItems> next;
  std::unique_ptr<Stage> coming;
  const auto prepare = [&](std::size_t nth) {
    warming.reach(nth + 1);
    Past past = chain.stage(nth, step);
    past.shortcuts = partial.after(past.base_step);
    if (nth + 1 < chain.links.size()) next = stored.open(nth + 1);
    coming = std::make_unique<Stage>(context, host, std::move(past), next ? *next : brief,
                                     next ? next->anchor().value() : logged.after);
  };
  for (std::size_t nth = 0;; ++nth) {
    if (!coming) prepare(nth);
    std::unique_ptr<OwnItems> end = std::exchange(next, {});
    const std::unique_ptr<Stage> stage = std::exchange(coming, {});
    if (!end) return stage->replay(base.get());
    stage->replay(base.get(), [&] {
      if (coming) return;
      base.reset();
      prepare(nth + 1);
      coming->look_ahead();
    });
    base = std::move(end);
  }
}

/// `brief` has the spikes of the `logged` steps.
SpikeLog replay_items(const Context& context, Replayer& host, ItemReader& brief, StepRange logged,
                      const Chain& chain, const ReplayStart& start, const LinkFiles& links) {
  host.begin_replay(logged.last, brief);
  if (!chain.empty()) return replay_chain(context, host, brief, logged, chain, start, links);
  std::optional<OwnItems> base;
  if (start.id) base.emplace(context, start.step(), start.parts, "base");
  return Stage(context, host, {logged.last, start.step(), nullptr, {}}, brief, logged.after)
      .replay(base ? &*base : nullptr);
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
