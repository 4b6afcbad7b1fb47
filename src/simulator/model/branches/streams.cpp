#include "simulator/model/branches/streams.hpp"

#include <fmt/format.h>

#include <set>

#include "simulator/model/sections/sections.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

std::optional<std::int64_t> stream_of_draws(const toml::table& stimulus) {
  return stimulus["draws"]["stream"].value<std::int64_t>();
}

std::set<std::int64_t> streams_of_draws(const std::vector<toml::table*>& stimuli) {
  std::set<std::int64_t> streams;
  for (const toml::table* each : stimuli) {
    if (const auto stream = stream_of_draws(*each)) streams.insert(*stream);
  }
  return streams;
}

/// Not one that keep_streams() has given.
bool has_written_stream_beside_draws(const toml::table* stimulus) {
  const toml::node* stream = stimulus->get("stream");
  return stream != nullptr && stream->source().path != nullptr && stream_of_draws(*stimulus);
}

/// Gives the lowest free one in place of a stream that `draws` overrule, and that the model would refuse.
/// By name that is 0, which any number of stimuli may have.
void retire_stream(toml::table& stimulus, const std::vector<toml::table*>& all, bool by_name) {
  const auto own = stimulus["stream"].value_or(std::int64_t{0});
  if (own <= std::ssize(all) || own == stream_of_draws(stimulus).value_or(own)) return;
  std::set<std::int64_t> taken;
  for (std::int64_t at = 0; at < std::ssize(all); ++at) taken.insert((*all[at])["stream"].value_or(at));
  std::int64_t unused = 0;
  while (!by_name && taken.contains(unused)) ++unused;
  stimulus.insert_or_assign("stream", unused);
}

/// Those beside `draws` that these have too, or that are `kept` from the origin or given by the branch.
void list_passed_streams(const std::vector<toml::table*>& stimuli, const std::set<const toml::table*>& kept,
                         toml::table& document) {
  toml::array passed;
  for (const toml::table* each : stimuli) {
    const auto own = (*each)["stream"].value<std::int64_t>();
    if (own && stream_of_draws(*each) &&
        (own == stream_of_draws(*each) || kept.contains(each) || !has_written_stream_beside_draws(each)))
      passed.push_back(*own);
  }
  if (!passed.empty()) document.insert(passed_streams_key, std::move(passed));
}

}  // namespace

void keep_streams(const std::vector<SectionPair>& pairs, const std::vector<toml::table*>& ran,
                  const std::vector<toml::table*>& now) {
  std::set<std::int64_t> taken, in_use;  // A stimulus with draws makes no use of its stream.
  for (const toml::table* stimulus : now) {
    const auto stream = (*stimulus)["stream"].value<std::int64_t>();
    if (stream) taken.insert(*stream);
    if (stream && !stimulus->contains("draws")) in_use.insert(*stream);
  }
  std::vector<std::size_t> open;
  for (const auto& [before, at] : pairs) {
    if (!at || now[*at]->contains("stream")) continue;
    if (!before || ran[*before]->contains("stream")) {
      open.push_back(*at);
      continue;
    }
    const auto stream = static_cast<std::int64_t>(*before);
    taken.insert(stream);
    if (in_use.contains(stream) && !now[*at]->contains("draws")) {
      throw InputError(fmt::format(
          "{}: this stimulus keeps the stream {} that it had in the origin, so no other may have it",
          origin_of(now[*at]->source()), stream));
    }
    if (before != at) now[*at]->insert("stream", stream);
  }
  const std::set<std::int64_t> drawn = streams_of_draws(now);
  const auto takes = [&](std::size_t at, std::int64_t stream) {
    return (now[at]->contains("draws") || !drawn.contains(stream)) && taken.insert(stream).second;
  };
  std::erase_if(open, [&](std::size_t at) { return takes(at, static_cast<std::int64_t>(at)); });
  auto unused = static_cast<std::int64_t>(ran.size());
  for (const std::size_t at : open) {
    while (!takes(at, unused)) ++unused;
    now[at]->insert("stream", unused);
  }
}

void pass_new_streams_to_draws(toml::table& origin, bool by_name, toml::table& document) {
  const std::vector<toml::table*> now = sections_of(document, "stimulus");
  for (toml::table* stimulus : now) {
    if (!has_written_stream_beside_draws(stimulus)) retire_stream(*stimulus, now, by_name);
  }
  document.erase(passed_streams_key);
  if (std::ranges::none_of(now, has_written_stream_beside_draws))
    return list_passed_streams(now, {}, document);
  std::set<const toml::table*> kept;
  const std::vector<toml::table*> ran = sections_of(origin, "stimulus");
  const std::set<std::int64_t> drawn = streams_of_draws(now);
  for (const auto& [before, at] : pair_sections("stimulus", ran, now)) {
    if (!before || !at || !has_written_stream_beside_draws(now[*at])) continue;
    toml::table& stimulus = *now[*at];
    const std::int64_t old =
        (*ran[*before])["stream"].value_or(by_name ? 0 : static_cast<std::int64_t>(*before));
    const std::int64_t stream = stimulus["stream"].value<std::int64_t>().value_or(old);
    if (stream == old) {
      retire_stream(stimulus, now, by_name);
      kept.insert(&stimulus);
    }
    if (stream == old || stream_of_draws(stimulus) != stream_of_draws(*ran[*before])) continue;
    if (drawn.contains(stream)) {
      throw InputError(fmt::format("{}: the draws of a stimulus have stream {} already; choose another",
                                   origin_of(stimulus.get("stream")->source()), stream));
    }
    stimulus["draws"].as_table()->insert_or_assign("stream", stream);
  }
  list_passed_streams(now, kept, document);
}

}  // namespace spikemux::sim
