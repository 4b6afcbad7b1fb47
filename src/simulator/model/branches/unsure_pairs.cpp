#include "simulator/model/branches/unsure_pairs.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <set>

namespace spikemux::sim {
namespace {

/// A section's keys with their values, without its name. Each is a number, since thousands of sections may be
/// compared with each other. They ascend.
using Values = std::vector<std::size_t>;

class Numbering {
 public:
  std::vector<Values> values_of(const std::vector<toml::table*>& sections, bool with_times) {
    std::vector<Values> all;
    for (const toml::table* section : sections) {
      Values& values = all.emplace_back();
      for (const auto& [key, value] : *section) {
        if (key != "name" && (with_times || (key != "start" && key != "stop")))
          values.push_back(number_of(key, value));
      }
      // Of the parts of a split stimulus, the one that starts as before has a claim too.
      if (with_times && !section->contains("start")) values.push_back(number_of("start", default_start_));
      std::ranges::sort(values);
    }
    return all;
  }

 private:
  std::size_t number_of(std::string_view key, const toml::node& value) {
    auto& alike = seen_[{key, describe_value(&value)}];
    for (const auto& [other, number] : alike) {
      if (are_equal(other, &value)) return number;
    }
    return alike.emplace_back(&value, count_++).second;
  }

  std::map<std::pair<std::string_view, std::string>, std::vector<std::pair<const toml::node*, std::size_t>>>
      seen_;
  std::size_t count_ = 0;
  toml::value<double> default_start_{0.0};
};

Values shared_by(const Values& old, const Values& now) {
  Values shared;
  std::ranges::set_intersection(old, now, std::back_inserter(shared));
  return shared;
}

/// Starts with all edited sections in doubt, and settles those that have no rival among the others in doubt.
class Doubts {
 public:
  Doubts(const std::vector<toml::table*>& before, const std::vector<toml::table*>& now)
      : before_(before), now_(now) {
    Numbering numbering;
    old_values_ = numbering.values_of(before, true);
    timeless_ = numbering.values_of(before, false);
    new_values_ = numbering.values_of(now, true);
  }

  std::vector<SectionPair> among(const std::vector<SectionPair>& pairs,
                                 const std::vector<bool>& matters) const {
    std::vector<SectionPair> open, unedited;
    const std::vector<bool> is_passed = passed_by_a_twin(pairs);
    for (const SectionPair& each : pairs) {
      const bool is_unedited = each.before && each.now && !is_passed[*each.now] &&
                               are_equal(before_[*each.before], now_[*each.now]);
      (is_unedited ? unedited : open).push_back(each);
    }
    std::set<Values> wanted;  // by value, to take in their twins
    for (std::size_t at = 0; at < matters.size(); ++at) {
      if (matters[at]) wanted.insert(old_values_[at]);
    }
    const auto is_wanted = [&](const SectionPair& each) {
      return each.before && wanted.contains(old_values_[*each.before]);
    };
    const auto settle = [&](const auto& is_chosen) {
      const std::vector<SectionPair> others = open;
      return std::erase_if(
                 open, [&](const SectionPair& each) { return is_chosen(each) && is_sure(each, others); }) > 0;
    };
    // The order changes no result. It spares comparing thousands of others with each other.
    do {
      if (std::ranges::none_of(open, is_wanted)) return {};
    } while (settle(is_wanted) || settle(std::not_fn(is_wanted)));
    std::erase_if(unedited, [&](const SectionPair& each) { return !may_be_a_twin(each, open); });
    open.insert(open.end(), unedited.begin(), unedited.end());
    return open;
  }

 private:
  bool keeps_name(std::size_t before, std::size_t now) const {
    const toml::node* name = before_[before]->get("name");
    return name != nullptr && are_equal(name, now_[now]->get("name"));
  }

  bool have_one_model(std::size_t before, std::size_t now) const {
    return are_equal(before_[before]->get("model"), now_[now]->get("model"));
  }

  /// For each section of the file: whether one before it has the same values and had others, or is new. By
  /// their order, that would be the old one, and this its copy.
  std::vector<bool> passed_by_a_twin(const std::vector<SectionPair>& pairs) const {
    std::vector<bool> is_passed(now_.size());
    std::set<Values> newcomers;
    for (const auto& [before, now] : pairs) {
      if (!now || (before && keeps_name(*before, *now))) continue;
      is_passed[*now] = newcomers.contains(new_values_[*now]);
      if (!before || old_values_[*before] != new_values_[*now]) newcomers.insert(new_values_[*now]);
    }
    return is_passed;
  }

  /// Whether a section that looks unedited may be another one in doubt, which had the same values.
  bool may_be_a_twin(const SectionPair& own, const std::vector<SectionPair>& open) const {
    return std::ranges::any_of(open, [&](const SectionPair& twin) {
      if (!twin.before || old_values_[*twin.before] != old_values_[*own.before]) return false;
      if (!keeps_name(*own.before, *own.now) || twin.now) return true;
      // Renumbering would have moved the name, and left its bearer in doubt.
      return own.before != own.now &&
             std::ranges::any_of(open, [](const SectionPair& each) { return each.now.has_value(); });
    });
  }

  /// What speaks for one pair.
  struct Claim {
    std::size_t before, now;
    bool is_named, keeps_values;
    Values shared;
  };

  Claim claim_of(std::size_t before, std::size_t now) const {
    const Values &old = old_values_[before], &heir = new_values_[now];
    return {before, now, keeps_name(before, now), old == heir, shared_by(old, heir)};
  }

  /// Whether another pairing of one of the claim's sections may be the true one.
  bool is_rival(const Claim& own, std::size_t before, std::size_t now) const {
    const Values &a = old_values_[before], &b = new_values_[now];
    if (own.keeps_values) return a == b;
    // No number of shared values outweighs one that only the rival shares. A name breaks a tie, unless the
    // rival is unchanged.
    const Values rivals = shared_by(a, b);
    if (rivals == own.shared ? own.is_named && a != b : std::ranges::includes(own.shared, rivals))
      return false;
    return !own.is_named || have_one_model(before, now) || !have_one_model(own.before, own.now);
  }

  bool is_sure(const SectionPair& pair, const std::vector<SectionPair>& open) const {
    if (!pair.before || !pair.now) return false;
    const Claim own = claim_of(*pair.before, *pair.now);
    // Without a name, only their places tell twins apart.
    if (!own.is_named && std::ranges::count(old_values_, old_values_[own.before]) > 1 &&
        (!own.keeps_values || own.before != own.now))
      return false;
    // Times do not tell which part of a split stimulus is the copy. A part may have been taken for the heir
    // of a removed stimulus, so only a better claim to it counts.
    const Values kept = shared_by(timeless_[own.before], new_values_[own.now]);
    const auto is_other_part = [&](std::optional<std::size_t> before, std::size_t now) {
      return !own.is_named && !own.keeps_values && std::ranges::includes(new_values_[now], kept) &&
             (!before || is_rival(claim_of(*before, now), own.before, now));
    };
    return std::ranges::none_of(open, [&](const SectionPair& other) {
      if (other.now == own.now) return false;
      return (other.before && is_rival(own, *other.before, own.now)) ||
             (other.now &&
              (is_rival(own, own.before, *other.now) || is_other_part(other.before, *other.now)));
    });
  }

  const std::vector<toml::table*>& before_;
  const std::vector<toml::table*>& now_;
  std::vector<Values> old_values_, new_values_;
  std::vector<Values> timeless_;  // old_values_ without start and stop
};

}  // namespace

std::vector<SectionPair> unsure_pairs(const std::vector<SectionPair>& pairs,
                                      const std::vector<toml::table*>& before,
                                      const std::vector<toml::table*>& now,
                                      const std::vector<bool>& matters) {
  return Doubts(before, now).among(pairs, matters);
}

}  // namespace spikemux::sim
